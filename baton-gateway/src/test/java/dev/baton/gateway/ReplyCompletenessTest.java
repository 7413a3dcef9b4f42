package dev.baton.gateway;

import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_DECLINED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.ProviderCall;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.Limits;
import dev.baton.testsupport.ExpectedFailure;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.vertx.core.buffer.Buffer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplyCompletenessTest {
  private static TestCertificate certificate;

  @AutoClose final GatewayFixture fixture = GatewayFixture.createWithStubCoordinator();
  @AutoClose final StubProvider provider = new StubProvider();

  @BeforeAll
  static void generateCertificate(@TempDir Path directory) throws Exception {
    certificate = TestCertificate.generateCertificate(directory, "server", "ip:127.0.0.1");
  }

  @ParameterizedTest
  @CsvSource({
    "2, 9, ATTEMPT_STATUS_UNKNOWN",
    "1.1, 9, ATTEMPT_STATUS_UNKNOWN",
    "2, 0, ATTEMPT_STATUS_SUCCEEDED",
    "1.1, 0, ATTEMPT_STATUS_SUCCEEDED"
  })
  void readsGrpcStatusFromTrailers(String version, String grpcStatus, AttemptStatus expected) {
    fixture.configureProvider(provider.getUrl(), "http_version: '" + version + "'");
    replyWithGrpcStatus(grpcStatus);

    assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"grpc-status, 9", "content-type, application/grpc+proto"})
  void leavesGrpcReplyWithoutSuccessfulStatusUnknown(String headerName, String value) {
    fixture.configureProvider(provider.getUrl(), "http_version: '2'");
    provider.setHandler(
        arrival -> arrival.addReplyHeader(headerName, value).request().response().end());

    assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_UNKNOWN);
  }

  @Test
  void appliesResponseRuleToGrpcStatus() {
    fixture.configureProvider(
        provider.getUrl(),
        "response_rules:",
        "- {when: {status_codes: [200], headers: {grpc-status: '9'}}, outcome: declined}");
    replyWithGrpcStatus("9");

    assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_DECLINED);
  }

  @Test
  void ignoresStatusReplyWithGrpcError() {
    fixture.configureProvider(provider.getUrl(), "status_query: {path: '/effects/{key}'}");
    replyWithGrpcStatus("9");

    assertThat(fixture.queryStatus(GatewayFixture.KEY))
        .isEqualTo(new StatusQueryResult.Inconclusive());
  }

  @ParameterizedTest
  @CsvSource({"0, ATTEMPT_STATUS_SUCCEEDED, '[1]'", "5, ATTEMPT_STATUS_UNKNOWN, ''"})
  void decompressesCompleteDeflateBody(
      int missingBytes, AttemptStatus expectedStatus, String expectedBody) throws IOException {
    var compressed = new ByteArrayOutputStream();
    try (var output = new DeflaterOutputStream(compressed)) {
      output.write("[1]".getBytes(UTF_8));
    }
    Buffer body =
        Buffer.buffer(compressed.toByteArray()).slice(0, compressed.size() - missingBytes);
    fixture.configureProvider(provider.getUrl());
    provider.setHandler(
        arrival ->
            arrival.addReplyHeader("Content-Encoding", "deflate").request().response().end(body));

    var result = fixture.sendCall("/holds");

    assertThat(result.getStatus()).isEqualTo(expectedStatus);
    assertThat(result.getResponse().getBody().toStringUtf8()).isEqualTo(expectedBody);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      200 | {"state": "completed", "status_code": 422, "body": ["sold_out"]} | ["sold_out"]
      200 | {"state": "completed", "status_code": 422}                       | ''
      404 | {"state": "not_found"}                                           | ''
      """)
  void fetchesBodyOfTruncatedDeclineByStatusQuery(
      int queryStatusCode, String queryBody, String expectedBody) {
    var result = sendCallWithTruncatedDecline(query -> query.sendReply(queryStatusCode, queryBody));

    assertThat(result.getStatus()).isEqualTo(AttemptStatus.ATTEMPT_STATUS_DECLINED);
    assertThat(result.getResponse().getStatusCode()).isEqualTo(422);
    assertThat(result.getResponse().getBody().toStringUtf8()).isEqualTo(expectedBody);
    assertThat(result.getResponse().getBodyOmitted()).isEqualTo(expectedBody.isEmpty());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      503 | {}
      200 | {"state": "in_progress"}
      200 | {"state": "completed", "status_code": 200, "body": ["booked"]}
      """)
  void leavesTruncatedDeclineToReconciliationIfStatusQueryDoesNotConfirmIt(
      int queryStatusCode, String queryBody) {
    var result = sendCallWithTruncatedDecline(query -> query.sendReply(queryStatusCode, queryBody));

    assertThat(result.getStatus()).isEqualTo(ATTEMPT_STATUS_UNKNOWN);
    assertThat(result.getReason()).isEqualTo("response_truncated");
  }

  @Test
  @ExpectedFailure("N22")
  void savesTruncatedDeclineThatIsNotStoredAfterOneFailedStatusQuery() {
    var hasFailed = new AtomicBoolean();

    var result =
        sendCallWithTruncatedDecline(
            query ->
                query.sendReply(
                    hasFailed.getAndSet(true) ? 404 : 503, "{\"state\": \"not_found\"}"));

    assertThat(result.getStatus()).isEqualTo(ATTEMPT_STATUS_DECLINED);
  }

  @Test
  @ExpectedFailure("N22")
  void savesTruncatedDeclineThatIsNotStoredWhileStatusQueriesAreRateLimited() {
    fixture.configureProvider(provider.getUrl(), "status_query: {path: '/effects/{key}'}");
    provider.setHandler(query -> query.addReplyHeader("Retry-After", "20").sendReply(429, "{}"));
    fixture.queryStatus(GatewayFixture.KEY);

    var result =
        sendCallWithTruncatedDecline(query -> query.sendReply(404, "{\"state\": \"not_found\"}"));

    assertThat(result.getStatus()).isEqualTo(ATTEMPT_STATUS_DECLINED);
  }

  @Test
  void savesTheSmallValuesOfAReplyOverPayloadLimit() {
    fixture.configureProvider(provider.getUrl());
    String template = "{\"voucher\":\"%s\",\"id\":\"r1\"}";
    provider.setHandler(
        arrival -> arrival.sendReply(200, template.formatted("x".repeat(2_200_000))));

    var response = fixture.sendCall("/holds").getResponse();

    assertThat(response.getBodyOmitted()).isTrue();
    assertThat(response.getBody().toStringUtf8()).isEqualTo(template.formatted("baton:omitted"));
  }

  @Test
  @ExpectedFailure("K45")
  void savesBodyOfReplyOverPayloadLimit() {
    fixture.configureProvider(provider.getUrl());
    provider.setHandler(
        arrival -> arrival.sendReply(200, "{}" + " ".repeat(Limits.MAX_PAYLOAD_BYTES)));

    assertThat(fixture.sendCall("/holds").getResponse().getBodyOmitted()).isFalse();
  }

  @Test
  @ExpectedFailure("K45")
  void decompressesBrotliBody() {
    // One uncompressed meta-block with the text {}, and an empty last one (RFC 7932).
    Buffer body = Buffer.buffer(HexFormat.of().parseHex("8b00807b7d03"));
    fixture.configureProvider(provider.getUrl());
    provider.setHandler(
        arrival -> arrival.addReplyHeader("Content-Encoding", "br").request().response().end(body));

    assertThat(fixture.sendCall("/holds").getResponse().getBody().toStringUtf8()).isEqualTo("{}");
  }

  @Test
  void keepsCompleteDeclineWithUnsupportedEncoding() {
    fixture.configureProvider(
        provider.getUrl(),
        "status_query: {path: '/effects/{key}', rules: [{when: {status_codes: [200]}, state: declined}]}");
    provider.setHandler(
        arrival -> {
          if (arrival.request().path().startsWith("/effects/")) {
            arrival.sendReply(200, "{}");
          } else {
            arrival.addReplyHeader("Content-Encoding", "br").sendReply(402, "{}");
          }
        });

    var result = fixture.sendCall("/holds");

    assertThat(result.getStatus()).isEqualTo(ATTEMPT_STATUS_DECLINED);
    assertThat(result.getResponse().getStatusCode()).isEqualTo(402);
    assertThat(result.getResponse().getBodyOmitted()).isTrue();
  }

  @Test
  void leavesTruncatedDeclineOfQueryStepToAResend() {
    fixture.configureProvider(provider.getUrl());
    provider.setHandler(ReplyCompletenessTest::sendTruncatedDecline);
    var call = new ProviderCall(GatewayFixture.createPost("/fares", "{}").build(), "", 1, "");

    assertThat(fixture.startCall(call, GatewayFixture.VALID_PERMIT).join().getStatus())
        .isEqualTo(ATTEMPT_STATUS_UNKNOWN);
  }

  private AttemptResult sendCallWithTruncatedDecline(Consumer<StubProvider.Arrival> queryHandler) {
    fixture.configureProvider(provider.getUrl(), "status_query: {path: '/effects/{key}'}");
    provider.setHandler(
        arrival -> {
          if (arrival.request().path().startsWith("/effects/")) {
            queryHandler.accept(arrival);
          } else {
            sendTruncatedDecline(arrival);
          }
        });
    return fixture.sendCall("/holds");
  }

  private static void sendTruncatedDecline(StubProvider.Arrival arrival) {
    var response = arrival.addReplyHeader("Content-Length", "10").request().response();
    response.setStatusCode(422).write("[").onComplete(_ -> arrival.request().connection().close());
  }

  @Test
  void leavesTruncatedGzipBodyUnknown() throws IOException {
    var compressed = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(compressed)) {
      output.write("{\"status\": \"declined\"}".getBytes(UTF_8));
    }
    fixture.configureProvider(provider.getUrl());
    provider.setHandler(
        arrival ->
            arrival
                .addReplyHeader("Content-Encoding", "gzip")
                .request()
                .response()
                .end(Buffer.buffer(compressed.toByteArray()).slice(0, 20)));

    assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({
    "status=ok, true, ATTEMPT_STATUS_SUCCEEDED",
    "status=ok, false, ATTEMPT_STATUS_UNKNOWN",
    "'[1, 2', true, ATTEMPT_STATUS_UNKNOWN",
    "'[1, 2]', false, ATTEMPT_STATUS_SUCCEEDED"
  })
  void trustsTlsClosureAlertOnlyForUnstructuredBody(
      String body, boolean sendsClosureAlert, AttemptStatus expected) throws IOException {
    var context =
        (JdkSslContext)
            SslContextBuilder.forServer(
                    certificate.certificateFile().toFile(), certificate.keyFile().toFile())
                .sslProvider(SslProvider.JDK)
                .build();
    SSLSocketFactory factory = context.context().getSocketFactory();
    ScriptedSocketServer.Script script =
        socket -> {
          var tlsSocket = factory.createSocket(socket, null, /* autoClose= */ false);
          InputStream input = tlsSocket.getInputStream();
          for (int next = input.read(); next != '}'; next = input.read()) {
            if (next < 0) {
              return;
            }
          }
          tlsSocket.getOutputStream().write(("HTTP/1.1 200 OK\r\n\r\n" + body).getBytes(UTF_8));
          if (sendsClosureAlert) {
            tlsSocket.shutdownOutput();
          }
        };
    try (var server = new ScriptedSocketServer(script)) {
      fixture.configureProvider(
          server.getUrl().replace("http", "https"), certificate.formatTlsSetting(certificate));

      assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "compress, true",
    "'gzip, gzip', true",
    "br, true",
    "deflate, true",
    "identity, false",
    "UTF-8, false"
  })
  void omitsBodyWithUnsupportedEncoding(String encoding, boolean isOmitted) {
    fixture.configureProvider(provider.getUrl());
    provider.setHandler(
        arrival -> arrival.addReplyHeader("Content-Encoding", encoding).sendReply(200, "{}"));

    assertThat(fixture.sendCall("/holds").getResponse().getBodyOmitted()).isEqualTo(isOmitted);
  }

  private void replyWithGrpcStatus(String grpcStatus) {
    provider.setHandler(
        arrival ->
            arrival
                .request()
                .response()
                .setChunked(true)
                .putTrailer("grpc-status", grpcStatus)
                .end("{\"state\": \"in_progress\"}"));
  }
}
