package dev.baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.baton.protocol.ServerLoad;
import dev.baton.protocol.StageDelay;
import dev.baton.server.config.SecurityConfig.Mode;
import dev.baton.server.http.exchange.HttpLimits;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class BodyBacklogTest {
  private static final String START_PATH = "/v1/tasks/trip";
  private static final String START_BODY = "{\"type\": \"booking\", \"input\": 1}";

  @TempDir Path directory;
  @AutoClose private final Vertx vertx = Vertx.vertx();
  @AutoClose private ApiFixture api;
  private final HttpClient client =
      vertx.createHttpClient(
          new HttpClientOptions()
              .setProtocolVersion(HttpVersion.HTTP_2)
              .setHttp2ClearTextUpgrade(false));

  @Test
  void refusesOnlyStartsWhileManyBodiesStayIncomplete() throws Exception {
    api = new ApiFixture(directory, Mode.INSECURE, HttpLimits.DEFAULT);
    List<HttpClientRequest> incompleteRequests = new ArrayList<>();
    for (int count = 0; count < 64; count++) {
      HttpClientRequest request = openRequest(START_PATH).await().setChunked(true);
      request.writeHead().await();
      incompleteRequests.add(request);
    }

    await().atMost(Duration.ofSeconds(20)).until(() -> sendRequest(START_PATH, START_BODY) == 429);
    assertThat(sendRequest(START_PATH + "/signals/paid", "1")).isEqualTo(201);

    for (HttpClientRequest request : incompleteRequests) {
      request.end(START_BODY).await();
      assertThat(request.response().await().statusCode()).isEqualTo(201);
    }
    assertThat(sendRequest(START_PATH, START_BODY)).isEqualTo(201);
  }

  @Test
  void lowersTheStreamsOfFloodingConnectionOnlyWhileTheEventLoopsAreCongested() throws Exception {
    api = new ApiFixture(directory, Mode.INSECURE, HttpLimits.DEFAULT);
    HttpClientRequest firstRequest = openRequest(START_PATH).await();
    HttpConnection connection = firstRequest.connection();
    assertThat(firstRequest.send(START_BODY).await().statusCode()).isEqualTo(201);
    assertThat(getStreamLimit(connection)).isEqualTo(1024);

    api.admission.updateLoad(
        ServerLoad.newBuilder().setHttp(StageDelay.newBuilder().setStandingMillis(800)).build());

    await()
        .pollInterval(Duration.ofMillis(1))
        .atMost(Duration.ofSeconds(40))
        .until(
            () -> sendRequest(START_PATH, START_BODY) == 429 && getStreamLimit(connection) == 64);
    assertThat(sendRequest(START_PATH + "/signals/paid", "1")).isEqualTo(201);
    await().atMost(Duration.ofSeconds(15)).until(() -> getStreamLimit(connection) == 1024);
  }

  private static long getStreamLimit(HttpConnection connection) {
    return ((Http2Settings) connection.remoteSettings()).getMaxConcurrentStreams();
  }

  private int sendRequest(String path, String body) {
    return openRequest(path).compose(request -> request.send(body)).await().statusCode();
  }

  private Future<HttpClientRequest> openRequest(String path) {
    return client.request(HttpMethod.PUT, api.port, "127.0.0.1", path);
  }
}
