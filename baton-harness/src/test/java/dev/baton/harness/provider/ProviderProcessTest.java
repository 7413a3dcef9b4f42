package dev.baton.harness.provider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.harness.record.Component;
import dev.baton.harness.record.Event;
import dev.baton.harness.record.Event.CallArrived;
import dev.baton.harness.record.Event.Disposition;
import dev.baton.harness.record.Event.QueryAnswer;
import dev.baton.harness.record.EventIndex;
import dev.baton.harness.record.EventWriter;
import dev.baton.harness.record.Recording;
import dev.baton.harness.workload.CallId;
import dev.baton.harness.workload.ProviderSettings;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ProviderProcessTest {
  private static final String HOST = "127.0.0.1";
  private static final int RELIABLE = 0;
  private static final int LOSSY = 1;
  private static final String CALL_PATH = new CallId(7, 3).formatPath();

  private record Response(int statusCode, JsonObject body) {}

  private final Vertx vertx = Vertx.vertx();
  private HttpClient client = vertx.createHttpClient();
  private ProviderProcess providers;
  @TempDir Path directory;

  @BeforeEach
  void startProviders() {
    Duration latency = Duration.ofMillis(2);
    var reliable =
        new ProviderSettings(
            "reliable", 1.0, true, null, 500, latency, null, null, 0.0, 0.0, 0.0, 200, null);
    var lossy =
        new ProviderSettings(
            "lossy", 1.0, false, null, 0, latency, null, null, 0.0, 0.0, 1.0, 200, null);
    providers =
        ProviderProcess.start(
            new ProviderProcessConfig(
                HOST, 0, List.of(reliable, lossy), List.of(0, 0), 1, directory, null));
  }

  @AfterEach
  void stopProviders() {
    providers.close();
    vertx.close().await();
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void recordsEveryArrivalBeforeDeduplicating(HttpVersion version) throws IOException {
    selectVersion(version);

    Response first = sendRequest(RELIABLE, HttpMethod.POST, CALL_PATH);
    Response second = sendRequest(RELIABLE, HttpMethod.POST, CALL_PATH);
    providers.close();

    assertThat(first.statusCode()).isEqualTo(200);
    assertThat(second).isEqualTo(first);
    try (var index = new EventIndex(List.of(new Recording(createClientFile(), 0)))) {
      List<CallArrived> arrivals =
          index.readEvents(7).stream()
              .filter(CallArrived.class::isInstance)
              .map(CallArrived.class::cast)
              .toList();
      assertThat(arrivals)
          .map(CallArrived::disposition)
          .containsExactly(Disposition.APPLIED, Disposition.DEDUPLICATED);
      assertThat(arrivals.getLast())
          .extracting(
              CallArrived::stepIndex,
              CallArrived::regionIndex,
              CallArrived::ownerEpoch,
              CallArrived::keyHash)
          .containsExactly(3, 2, 5L, Event.hashKey("key-1"));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void appliesCallWhoseReplyItLoses(HttpVersion version) {
    selectVersion(version);

    assertThatThrownBy(() -> sendRequest(LOSSY, HttpMethod.POST, CALL_PATH))
        .hasMessageMatching("Stream reset.*|Connection was closed");

    try (var control = new ProviderControl(HOST, providers.getControlPort())) {
      assertThat(control.sendInquiry("lossy", "key-1").join().answer())
          .isEqualTo(QueryAnswer.COMPLETED);
    }
  }

  @Test
  void answersStatusQueriesAboutAnyPost() {
    assertThat(sendRequest(RELIABLE, HttpMethod.GET, "/effects/key-1"))
        .isEqualTo(new Response(404, JsonObject.of("state", "not_found")));

    Response reply = sendRequest(RELIABLE, HttpMethod.POST, "/holds");

    assertThat(sendRequest(RELIABLE, HttpMethod.GET, "/effects/key-1"))
        .isEqualTo(
            new Response(
                200,
                JsonObject.of("state", "completed", "status_code", 200, "body", reply.body())));
  }

  @Test
  void changesConditionAtRunTime() {
    try (var control = new ProviderControl(HOST, providers.getControlPort())) {
      control.setCondition("reliable", ProviderCondition.THROTTLED);
      assertThat(sendRequest(RELIABLE, HttpMethod.POST, CALL_PATH).statusCode()).isEqualTo(429);

      control.setCondition("reliable", ProviderCondition.DOWN);
      assertThat(sendRequest(RELIABLE, HttpMethod.POST, CALL_PATH).statusCode()).isEqualTo(503);

      control.setCondition("reliable", ProviderCondition.HEALTHY);
      assertThat(sendRequest(RELIABLE, HttpMethod.POST, CALL_PATH).statusCode()).isEqualTo(200);
      assertThatThrownBy(() -> control.setCondition("absent", ProviderCondition.DOWN))
          .hasMessageContaining("Unknown provider=absent");
    }
  }

  private Path createClientFile() {
    new EventWriter(directory, Component.CLIENTS).close();
    return directory;
  }

  private void selectVersion(HttpVersion version) {
    client =
        vertx.createHttpClient(
            new HttpClientOptions().setProtocolVersion(version).setHttp2ClearTextUpgrade(false));
  }

  private Response sendRequest(int providerIndex, HttpMethod method, String path) {
    return client
        .request(method, providers.getProviderPort(providerIndex), HOST, path)
        .compose(
            request ->
                request
                    .putHeader("Idempotency-Key", "key-1")
                    .putHeader("Baton-Owner-Epoch", "5")
                    .putHeader("Baton-Test-Region", "2")
                    .send("{}")
                    .compose(
                        response ->
                            response
                                .body()
                                .map(
                                    body ->
                                        new Response(response.statusCode(), body.toJsonObject()))))
        .await();
  }
}
