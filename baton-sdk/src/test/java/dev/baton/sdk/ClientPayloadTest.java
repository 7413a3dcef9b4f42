package dev.baton.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import dev.baton.protocol.Durations;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@link JsonPayload} passes through {@link BatonClient} unchanged. */
class ClientPayloadTest extends ServerFixture {
  private static final String JSON = "{\"name\": \"Zo\\u00eb 🛫\", \"url\": \"a\\/b\"}";

  static Stream<Arguments> listResults() {
    return Stream.concat(
        Stream.of(JSON, " [1]\n", "1e3 ", "\"é\\/\"", "null")
            .map(json -> Arguments.of("\"result\":" + json + ",", ByteString.copyFromUtf8(json))),
        Stream.of(
            Arguments.of(
                "\"result\":\"<a/>\",\"result_encoding\":\"text\",",
                ByteString.copyFromUtf8("<a/>")),
            Arguments.of(
                "\"result\":\"//4=\",\"result_encoding\":\"base64\",", ByteString.fromHex("fffe")),
            Arguments.of("", ByteString.EMPTY)));
  }

  @ParameterizedTest
  @MethodSource("listResults")
  void returnsTheBytesOfAResult(String resultFields, ByteString expectedBytes) throws Exception {
    String status = "{\"steps\":[{\"result\":1}]," + resultFields + "\"state\":\"completed\"}";
    try (var client =
        new BatonClient(
            ClusterEndpoint.of(startServer(request -> request.response().end(status))))) {
      assertThat(client.awaitResult("task-1", JsonPayload.class, Duration.ofMinutes(1)))
          .isEqualTo(new JsonPayload(expectedBytes));
    }
  }

  @Test
  void sendsTheBytesOfAnInputIfItIsOneJsonValue() throws Exception {
    var receivedBody = new CompletableFuture<String>();
    String url =
        startServer(
            request ->
                request
                    .body()
                    .onSuccess(
                        body -> {
                          receivedBody.complete(body.toString());
                          request.response().end("{}");
                        }));
    try (var client = new BatonClient(ClusterEndpoint.of(url))) {
      assertThatIllegalArgumentException()
          .isThrownBy(
              () ->
                  client.startTask(
                      "task-1",
                      "test",
                      new JsonPayload(ByteString.copyFromUtf8("1,\"timeout\":\"1s\""))));

      client.startTask("task-1", "test", new JsonPayload(ByteString.copyFromUtf8(JSON)));
    }

    assertThat(receivedBody.get()).contains("\"input\":" + JSON + ",");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1e9999999999", "-1e-9999999999"})
  void readsAStatusWithANumberBeyondTheRangeOfBigDecimal(String number) throws Exception {
    String status = "{\"state\":\"completed\",\"result\":[" + number + "]}";
    try (var client =
        new BatonClient(
            ClusterEndpoint.of(startServer(request -> request.response().end(status))))) {
      assertThat(client.getStatus("task-1").result()).hasToString("[" + number + "]");
    }
  }

  @Test
  void sendsALongTimeoutInAFormThatServersParse() throws Exception {
    Duration timeout = Duration.ofDays(116).plusMillis(1);
    var receivedTimeout = new CompletableFuture<String>();
    String url =
        startServer(
            request ->
                request
                    .body()
                    .onSuccess(
                        body -> {
                          receivedTimeout.complete(body.toJsonObject().getString("timeout"));
                          request.response().end("{}");
                        }));
    try (var client = new BatonClient(ClusterEndpoint.of(url))) {
      client.startTask("task-1", "test", 1, StartOptions.DEFAULT.withTimeout(timeout));
    }

    assertThat(Durations.parseDuration(receivedTimeout.get())).isEqualTo(timeout);
  }
}
