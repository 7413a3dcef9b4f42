package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.VALID_PERMIT;
import static dev.baton.gateway.GatewayFixture.createPost;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.ProviderCall;
import dev.baton.protocol.AttemptResult;
import io.vertx.core.http.HttpServerOptions;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplyMemoryTest {
  private static final int BODY_BYTES = 1 << 20;

  @AutoClose final GatewayFixture fixture = new GatewayFixture(4L * BODY_BYTES);

  @AutoClose
  final StubProvider provider =
      new StubProvider(new HttpServerOptions().setCompressionSupported(true));

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "identity"})
  void countsDecodedBodyUntilItIsSaved(String encoding) {
    fixture.configureProvider(provider.getUrl(), "headers: {Accept-Encoding: " + encoding + "}");
    provider.setHandler(arrival -> arrival.sendReply(200, "1".repeat(BODY_BYTES)));

    AttemptResult unsaved = sendQuery();
    assertThat(unsaved.getResponse().getBody().size()).isEqualTo(BODY_BYTES);
    assertThat(sendQuery().getReason()).isEqualTo("response_truncated");

    fixture.gateway.releaseResponse(unsaved.getResponse());
    assertThat(sendQuery().getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
  }

  @Test
  void acceptsSmallReplyWhileLargeRepliesAreRefused() {
    fixture.configureProvider(provider.getUrl());
    provider.setHandler(
        arrival ->
            arrival.sendReply(
                200, "1".repeat(arrival.request().path().equals("/small") ? 1 : BODY_BYTES)));

    var results = Stream.of("/1", "/2", "/3", "/4", "/small").map(fixture::sendCall).toList();

    assertThat(results)
        .extracting(AttemptResult::getReason)
        .containsExactly("", "", "", "response_truncated", "");
  }

  private AttemptResult sendQuery() {
    var query = new ProviderCall(createPost("/offers", "{}").build(), "", 1, "");
    return fixture.startCall(query, VALID_PERMIT).join();
  }
}
