package dev.baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.EffectConflicted;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ResolveEffect;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every acknowledgement names the conflict that it may remove. */
@Timeout(60)
class AcknowledgementApiTest {
  private static final String EFFECT_PATH = "/v1/effects/" + Samples.CAPTURE_KEY;

  @AutoClose private ApiFixture api;

  @BeforeEach
  void startApi(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, Mode.INSECURE, HttpLimits.DEFAULT);
  }

  @ParameterizedTest
  @CsvSource({
    "'', '', ''",
    "late_acceptance, gateway, late_acceptance",
    "late_success, gateway, late_success",
    "late_success, webhook, late_success",
    "late_success, webhook acknowledgement gateway, late_success",
    "late_success, gateway webhook, late_acceptance",
    "late_success, gateway acknowledgement webhook, late_acceptance"
  })
  void expectsTheFirstConflictByDefault(
      String listedConflict, String eventSources, String expectedConflict) throws Exception {
    listConflict(listedConflict, eventSources);

    ResolveEffect acknowledgement = sendAcknowledgement("{\"reason\":\"refunded\"}");

    assertThat(acknowledgement.hasExpectedConflict()).isTrue();
    assertThat(acknowledgement.getExpectedConflict()).isEqualTo(expectedConflict);
  }

  @Test
  void showsTheListedConflictAndExpectsTheNamedOne() throws Exception {
    listConflict("late_success", "gateway webhook");

    assertThat(api.sendRequest("GET", EFFECT_PATH, "").body())
        .contains("\"conflict\":\"late_success\"");
    assertThat(
            sendAcknowledgement("{\"conflict\":\"late_success\",\"reason\":\"refunded\"}")
                .getExpectedConflict())
        .isEqualTo("late_success");
  }

  @Test
  void keepsTheRequestIdWhenTheListedConflictChanges() throws Exception {
    for (String listedConflict : List.of("late_success", "")) {
      listConflict(listedConflict, "");
      api.sendRequest(
          "POST",
          EFFECT_PATH + "/acknowledge",
          "{\"reason\":\"refunded\"}",
          "Baton-Request-Id",
          "1");
    }

    assertThat(api.cluster.commands).hasSize(2);
    assertThat(api.cluster.commands.getLast().getRequestId())
        .isNotZero()
        .isEqualTo(api.cluster.commands.getFirst().getRequestId());
  }

  @Test
  void refusesAnUnknownConflict() throws Exception {
    ApiFixture.assertProblem(
        api.sendRequest(
            "POST", EFFECT_PATH + "/acknowledge", "{\"conflict\":\"\",\"reason\":\"refunded\"}"),
        400,
        "INVALID_REQUEST",
        "late_success");

    assertThat(api.cluster.commands).isEmpty();
  }

  private void listConflict(String listedConflict, String eventSources) {
    api.cluster.foundEffectFields =
        EffectSummary.newBuilder()
            .setSavedOutcome(Outcome.OUTCOME_NOT_APPLIED)
            .setListedConflict(listedConflict)
            .build();
    TaskSnapshot.Builder task = api.cluster.task.toBuilder();
    for (String source : Splitter.on(' ').omitEmptyStrings().split(eventSources)) {
      EffectConflicted.Builder event = task.addEventsBuilder().getEffectConflictedBuilder();
      event.setStepIndex(1).setAcknowledged(source.equals("acknowledgement"));
      if (!source.equals("gateway")) {
        event.setAttribution(Attribution.getDefaultInstance());
      }
    }
    api.cluster.task = task.build();
  }

  private ResolveEffect sendAcknowledgement(String body) throws Exception {
    var response = api.sendRequest("POST", EFFECT_PATH + "/acknowledge", body);
    assertThat(response.statusCode()).as("%s", response.body()).isEqualTo(200);
    return api.cluster.commands.getLast().getResolveEffect();
  }
}
