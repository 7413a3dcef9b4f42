package dev.baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ShardSummary;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.server.config.SecurityConfig.Mode;
import dev.baton.server.http.exchange.HttpLimits;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ObserverRoleTest {
  private static final String TASK =
      """
      summary { task_id: "trip" type: "booking" state: TASK_STATE_SUSPENDED
        labels { key: "order" value: "17" } }
      events { sequence: 0 started { type: "booking" input: '"SECRET"' } }
      events { sequence: 1 step_scheduled { definition { name: "price" kind: STEP_KIND_LOCAL } } }
      events { sequence: 2 step_completed { result { outcome: OUTCOME_SUCCEEDED value: '"SECRET"' } } }
      events { sequence: 3 step_scheduled { step_index: 1 effect_key: "bbbbbbbbbbbbbbbbbbbb"
        definition { name: "capture" kind: STEP_KIND_EFFECT request { provider: "card" method: "POST"
          path: "/cards/SECRET" content_type: "text/SECRET" body: "SECRET"
          headers { name: "SECRET" value: "SECRET" } } } } }
      events { sequence: 4 effect_progressed { step_index: 1 state: STEP_STATE_ACCEPTED
        status_code: 202 response { body: "SECRET" headers { name: "SECRET" value: "SECRET" } } } }
      events { sequence: 5 step_completed { step_index: 1 attribution { actor: "ana" reason: "SECRET" }
        result { outcome: OUTCOME_DECLINED refusal: "SECRET"
          response { status_code: 402 body: "SECRET" headers { name: "SECRET" value: "SECRET" } } } } }
      events { sequence: 6 effect_conflicted { step_index: 1 response { body: "SECRET" } } }
      events { sequence: 7 cancel_requested { attribution { actor: "shop" reason: "SECRET" } } }
      events { sequence: 8 state_changed { state: TASK_STATE_SUSPENDED reason: "SECRET"
        result: '"SECRET"' } }
      """;

  @TempDir Path directory;
  @AutoClose private ApiFixture api;

  @BeforeEach
  void startApi() throws Exception {
    api = new ApiFixture(directory, Mode.SECURE, HttpLimits.DEFAULT);
    api.cluster.task = TextFormat.parse(TASK, TaskSnapshot.class);
  }

  @Test
  void seesStepsAndOutcomesButNoPayloadOrFreeText() throws Exception {
    for (String path :
        List.of(
            "/v1/tasks/trip",
            "/v1/tasks/trip?include_payloads=true",
            "/v1/tasks/trip?include_payloads=false",
            "/v1/tasks/trip/events?follow=false",
            "/v1/effects/" + Samples.CAPTURE_KEY)) {
      // The later reads of a status come from the cache.
      for (int readIndex = 0; readIndex < 3; readIndex++) {
        assertThat(readPath("viewer", path)).as(path).contains("SECRET");
        assertThat(readPath("observer", path))
            .as(path)
            .doesNotContain("SECRET", "headers")
            .contains("capture", "declined", "402", "ana", Samples.CAPTURE_KEY);
      }
    }
  }

  @Test
  void seesTheKindOfAConflictAlsoAfterItsTaskHasExpired() throws Exception {
    String path = "/v1/effects/" + Samples.CAPTURE_KEY;
    api.cluster.foundEffectFields =
        EffectSummary.newBuilder().setListedConflict("late_success").build();
    assertThat(readPath("observer", path)).contains("\"conflict\":\"late_success\"");

    api.cluster.expiredConflict =
        EffectSummary.newBuilder()
            .setEffectKey(Samples.CAPTURE_KEY)
            .setReason("late_decline")
            .setSavedOutcome(Outcome.OUTCOME_SUCCEEDED)
            .setRequestContentType("text/SECRET")
            .build();
    assertThat(readPath("observer", path))
        .contains("\"conflict\":\"late_decline\"")
        .doesNotContain("SECRET");
  }

  @Test
  void seesWhoPausedAProviderButNotWhy() throws Exception {
    api.cluster.summaryFields =
        ShardSummary.newBuilder()
            .putPausedProviders(
                "card", Attribution.newBuilder().setActor("ana").setReason("SECRET").build())
            .build();

    assertThat(readPath("viewer", "/v1/providers")).contains("SECRET");
    assertThat(readPath("observer", "/v1/providers")).contains("ana").doesNotContain("SECRET");
  }

  @Test
  void listsTheSameTasksEffectsAndProvidersAsAViewer() throws Exception {
    api.cluster.effects = Samples.createEffects("trip", 300);

    for (String path : List.of("/v1/tasks", "/v1/effects?page_size=100", "/v1/providers")) {
      assertThat(ApiFixture.parseJson(readPath("observer", path)))
          .isEqualTo(ApiFixture.parseJson(readPath("viewer", path)));
    }
  }

  private String readPath(String role, String path) throws Exception {
    var response =
        api.sendRequest("GET", path, "", "Authorization", "Bearer " + api.readToken(role));
    assertThat(response.statusCode()).as("%s", response.body()).isEqualTo(200);
    return response.body();
  }
}
