package dev.baton.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.sun.net.httpserver.HttpServer;
import dev.baton.sdk.BatonClient;
import dev.baton.sdk.ClusterEndpoint;
import dev.baton.sdk.StartOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;

/** Tests {@link BatonClient} in this module, because the SDK's has no logging backend. */
class DroppedLabelsLogTest {
  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void logsWarningOnlyIfRepeatedStartDropsLabels(boolean areLabelsSaved, int expectedWarningCount)
      throws Exception {
    var logger = (Logger) LoggerFactory.getLogger(BatonClient.class);
    var appender = new ListAppender<ILoggingEvent>();
    HttpServer server = startServer("{\"labels_saved\":" + areLabelsSaved + "}");
    appender.start();
    logger.addAppender(appender);
    try (var client =
        new BatonClient(ClusterEndpoint.of("http://127.0.0.1:" + server.getAddress().getPort()))) {
      client.startTask("trip\n1", "book", 1, StartOptions.DEFAULT.withLabels(Map.of("k", "v")));
    } finally {
      logger.detachAppender(appender);
      server.stop(0);
    }

    assertThat(appender.list)
        .extracting(ILoggingEvent::toString)
        .hasSize(expectedWarningCount)
        .allMatch(line -> line.startsWith("[WARN] PUT /v1/tasks/trip%0A1 did not save its labels"));
  }

  private static HttpServer startServer(String replyBody) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(200, replyBody.length());
            exchange.getResponseBody().write(replyBody.getBytes(UTF_8));
          }
        });
    server.start();
    return server;
  }
}
