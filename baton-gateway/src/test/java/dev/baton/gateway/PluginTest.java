package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.KEY;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.port.StatusQueryResult;
import dev.baton.protocol.AttemptStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PluginTest {
  private static final String SOURCE =
      """
      import dev.baton.core.port.StatusQueryResult;
      import dev.baton.gateway.spi.*;
      import java.util.Map;
      import java.util.concurrent.CompletableFuture;

      public class TestPlugin implements RequestAuthenticator, ResponseClassifier, StatusQuery {
        public TestPlugin(Map<String, String> settings) {}

        public CompletableFuture<OutboundRequest> authenticateRequest(OutboundRequest request) {
          if (request.target().equals("/unsignable")) {
            throw new IllegalStateException();
          }
          return CompletableFuture.supplyAsync(() -> request.withHeader("X-Signature", "valid"));
        }

        public Classification classifyResponse(String method, String path, ProviderReply reply) {
          String body = reply.body().toStringUtf8();
          if (body.equals("error")) {
            throw new AssertionError();
          }
          return body.isEmpty() ? null : Classification.valueOf(body);
        }

        public OutboundRequest createRequest(String effectKey, OutboundRequest configuredRequest) {
          if (effectKey.equals("unbuildable")) {
            throw new AssertionError();
          }
          return configuredRequest.withHeader("X-Reference", effectKey);
        }

        public StatusQueryResult parseReply(String effectKey, ProviderReply reply) {
          if (effectKey.equals("unparsable")) {
            throw new StackOverflowError();
          }
          return new StatusQueryResult.NotFound();
        }
      }
      """;

  private static Path jarFile;

  @AutoClose final GatewayFixture fixture = GatewayFixture.createWithStubCoordinator();
  @AutoClose final StubProvider provider = new StubProvider();

  @BeforeAll
  static void buildPlugin(@TempDir Path directory) throws IOException {
    jarFile =
        PluginJars.buildJar(
            Files.writeString(directory.resolve("TestPlugin.java"), SOURCE), directory);
  }

  @BeforeEach
  void configureProvider() {
    fixture.configureProvider(
        provider.getUrl(),
        "plugin: {jar_file: '%s', class_name: TestPlugin}".formatted(jarFile),
        "status_query: {path: '/{key}'}");
  }

  @ParameterizedTest
  @CsvSource({
    "ACCEPTED, ATTEMPT_STATUS_ACCEPTED",
    "'', ATTEMPT_STATUS_SUCCEEDED",
    "makes it throw, ATTEMPT_STATUS_UNKNOWN",
    "error, ATTEMPT_STATUS_UNKNOWN"
  })
  void authenticatesAndClassifies(String body, AttemptStatus expectedStatus) {
    provider.setHandler(arrival -> arrival.sendReply(200, body));

    assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(expectedStatus);
    assertThat(provider.arrivals.getFirst().request().getHeader("X-Signature")).isEqualTo("valid");
  }

  @Test
  void sendsNothingIfAuthenticatorThrows() {
    assertThat(fixture.sendCall("/unsignable").getStatus()).isEqualTo(ATTEMPT_STATUS_NOT_SENT);
    assertThat(provider.arrivals).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"unbuildable", "unparsable"})
  void settlesNothingIfStatusQueryThrowsError(String effectKey) {
    assertThat(fixture.queryStatus(effectKey)).isEqualTo(new StatusQueryResult.Inconclusive());
  }

  @Test
  void buildsAndParsesStatusQuery() {
    assertThat(fixture.queryStatus(KEY)).isEqualTo(new StatusQueryResult.NotFound());
    assertThat(provider.arrivals.getFirst().request().getHeader("X-Reference")).isEqualTo(KEY);
  }

  @Test
  void refusesPluginWhoseInitializerThrowsError(@TempDir Path directory) throws IOException {
    String source =
        """
        public class FailingPlugin {
          static { if (true) { throw new AssertionError("initializer"); } }
          public FailingPlugin(java.util.Map<String, String> settings) {}
        }
        """;
    Path failingJar =
        PluginJars.buildJar(
            Files.writeString(directory.resolve("FailingPlugin.java"), source), directory);
    String setting = "plugin: {jar_file: '%s', class_name: FailingPlugin}".formatted(failingJar);

    assertThatThrownBy(() -> fixture.configureProvider(provider.getUrl(), setting))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("AssertionError: initializer");
  }
}
