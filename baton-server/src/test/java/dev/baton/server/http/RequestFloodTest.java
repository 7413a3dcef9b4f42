package dev.baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.baton.protocol.ServerLoad;
import dev.baton.protocol.StageDelay;
import dev.baton.server.config.SecurityConfig.Mode;
import dev.baton.server.http.exchange.HttpLimits;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
class RequestFloodTest {
  private static final int FLOOD_REQUEST_COUNT = 128;

  @TempDir Path directory;
  @AutoClose private final Vertx vertx = Vertx.vertx();
  @AutoClose private ApiFixture api;

  @BeforeEach
  void startApi() throws Exception {
    api = new ApiFixture(directory, Mode.INSECURE, HttpLimits.DEFAULT);
  }

  @Test
  void servesOneFloodingConnectionAndEveryOtherClientWhileCongested() {
    var first = new Client();
    var second = new Client();
    var light = new Client();
    setHttpDelay(800);

    first.sendRefusedReads(FLOOD_REQUEST_COUNT);
    second.sendRefusedReads(FLOOD_REQUEST_COUNT);
    light.sendRefusedReads(FLOOD_REQUEST_COUNT / 2);

    await().atMost(Duration.ofSeconds(30)).until(() -> second.closeCount.get() == 1);
    first.sendRefusedReads(FLOOD_REQUEST_COUNT);
    light.sendRefusedReads(1);
    assertThat(first.closeCount).hasValue(0);
    assertThat(light.closeCount).hasValue(0);
  }

  @Test
  void keepsReadingEveryConnectionWhoseRefusalsAreInTime() {
    var first = new Client();
    var second = new Client();
    setHttpDelay(499);
    // Uses up the reserve of reads.
    await()
        .pollInterval(Duration.ofMillis(1))
        .atMost(Duration.ofSeconds(30))
        .until(() -> first.sendRead() == 429);

    first.sendRefusedReads(2 * FLOOD_REQUEST_COUNT);
    second.sendRefusedReads(2 * FLOOD_REQUEST_COUNT);

    assertThat(second.closeCount).hasValue(0);
  }

  private void setHttpDelay(int millis) {
    api.admission.updateLoad(
        ServerLoad.newBuilder().setHttp(StageDelay.newBuilder().setStandingMillis(millis)).build(),
        System.nanoTime());
  }

  /** Has one HTTP/2 connection at a time. */
  private final class Client {
    final AtomicInteger closeCount = new AtomicInteger();
    private final HttpClient client =
        vertx
            .httpClientBuilder()
            .with(
                new HttpClientOptions()
                    .setProtocolVersion(HttpVersion.HTTP_2)
                    .setHttp2ClearTextUpgrade(false))
            .withConnectHandler(
                connection -> connection.closeHandler(_ -> closeCount.incrementAndGet()))
            .build();

    void sendRefusedReads(int count) {
      for (int index = 0; index < count; index++) {
        assertThat(sendRead()).isEqualTo(429);
      }
    }

    int sendRead() {
      return client
          .request(HttpMethod.GET, api.port, "127.0.0.1", "/v1/tasks/trip")
          .compose(request -> request.send())
          .map(HttpClientResponse::statusCode)
          .await();
    }
  }
}
