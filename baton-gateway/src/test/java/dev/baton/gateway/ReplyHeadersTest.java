package dev.baton.gateway;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.ReplyHeaders;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReplyHeadersTest {
  private static final String SECRET = "sk_test_7hQ2mZp9VxRt";

  @AutoClose final GatewayFixture fixture = new GatewayFixture();
  @AutoClose final StubProvider provider = new StubProvider();

  @Test
  void savesNoHeaderByDefault() {
    assertThat(sendCall(List.of()).getHeadersList()).isEmpty();
  }

  @Test
  void savesOnlyNamedHeadersWithinTheSizeLimit() {
    ProviderResponse response = sendCall(List.of("location", "x-large", "x-absent"));

    assertThat(ReplyHeaders.convertToMap(response)).containsOnly(entry("location", "/holds/h1"));
  }

  @Test
  void masksACredentialThatANamedHeaderEchoes() {
    assertThat(sendCall(List.of("x-echo")).getHeaders(0).getValue())
        .startsWith("Bearer ")
        .doesNotContain(SECRET);
  }

  private ProviderResponse sendCall(List<String> headerNames) {
    fixture.configureProvider(
        provider.getUrl(), "headers: {Authorization: Bearer %s}".formatted(SECRET));
    provider.setHandler(
        arrival ->
            arrival
                .request()
                .response()
                .putHeader("Location", "/holds/h1")
                .putHeader("Set-Cookie", "id=1")
                .putHeader("X-Echo", arrival.request().getHeader("Authorization"))
                .putHeader("X-Large", "x".repeat(ReplyHeaders.MAX_VALUE_BYTES + 1))
                .end("{}"));
    return fixture
        .sendCall(GatewayFixture.createPost("/holds", "{}").addAllReplyHeaderNames(headerNames))
        .getResponse();
  }
}
