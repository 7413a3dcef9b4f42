package dev.baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.TextFormat;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Query;
import dev.baton.protocol.TaskHash;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.server.config.SecurityConfig;
import dev.baton.server.http.exchange.HttpLimits;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A status that is read repeatedly comes from a cached view and the events that follow it. */
@Timeout(60)
class PolledStatusTest {
  private static final String PATH = "/v1/tasks/trip";

  @AutoClose private ApiFixture api;

  @BeforeEach
  void startApi(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, SecurityConfig.Mode.INSECURE, HttpLimits.DEFAULT);
  }

  @ParameterizedTest
  @ValueSource(strings = {PATH, PATH + "?include_payloads=false"})
  void equalsTheStatusOfAFirstReadAfterEachEvent(String path) throws Exception {
    List<HistoryEvent> events = createEvents();
    List<JsonNode> expectedStatuses = new ArrayList<>();
    for (int eventCount = 1; eventCount <= events.size(); eventCount++) {
      setTask(/* instance= */ eventCount, events.subList(0, eventCount));
      expectedStatuses.add(api.getJson(path));
      assertThat(getLastFirstSequence()).isLessThanOrEqualTo(1);
    }
    assertThat(expectedStatuses).doesNotHaveDuplicates();

    for (int eventCount = 1; eventCount <= events.size(); eventCount++) {
      setTask(/* instance= */ 100, events.subList(0, eventCount));
      assertThat(List.of(api.getJson(path), api.getJson(path)))
          .containsOnly(expectedStatuses.get(eventCount - 1));
      assertThat(getLastFirstSequence()).isEqualTo(eventCount);
    }
    assertThat(api.cluster.queries).noneMatch(Query::getAllowStale);
  }

  @Test
  void dropsEventsThatADataLossHasReplaced() throws Exception {
    List<HistoryEvent> survivingEvents = createEvents().subList(0, 4);
    List<HistoryEvent> lostEvents = createEvents();
    setTask(/* instance= */ 1, survivingEvents);
    JsonNode expectedStatus = api.getJson(PATH);
    setTask(/* instance= */ 1, lostEvents);
    assertThat(api.getJson(PATH)).isNotEqualTo(expectedStatus);

    setTask(/* instance= */ 1, survivingEvents);
    api.cluster.task = api.cluster.task.toBuilder().setBranchId(7).build();

    assertThat(api.getJson(PATH)).isEqualTo(expectedStatus);
  }

  @Test
  void showsChangesThatHaveNoEvent() throws Exception {
    EffectSummary unresolvedEffect = api.cluster.task.getUnresolvedEffects(0);
    setTask(/* instance= */ 1, createEvents().subList(0, 4));
    api.getJson(PATH);
    assertThat(api.getJson(PATH).at("/steps/1/state").asText()).isEqualTo("pending");

    var takenOver = api.cluster.task.toBuilder().addUnresolvedEffects(unresolvedEffect);
    takenOver.getSummaryBuilder().setOwnerEpoch(8);
    api.cluster.task = takenOver.build();

    JsonNode status = api.getJson(PATH);
    assertThat(status.at("/steps/1/state").asText()).isEqualTo("unresolved");
    assertThat(status.path("owner_epoch").asInt()).isEqualTo(8);

    api.cluster.unreachableShards =
        Set.of(TaskHash.getShard(TaskHash.computeSlot("trip"), FakeCluster.SHARD_COUNT));
    ApiFixture.assertProblem(api.sendRequest("GET", PATH, ""), 503, "NO_QUORUM", "");
  }

  /** Steps complete out of order, and a completed one becomes conflicted. */
  private List<HistoryEvent> createEvents() throws TextFormat.ParseException {
    var task = api.cluster.task.toBuilder();
    TextFormat.merge(
        """
        events { step_scheduled { step_index: 2 definition { name: "a" kind: STEP_KIND_SIGNAL } } }
        events { step_completed { step_index: 2 result { outcome: OUTCOME_SUCCEEDED value: "1" } } }
        events { cancel_requested {} }
        events { step_completed { step_index: 1 result { outcome: OUTCOME_NOT_APPLIED } } }
        events { state_changed { state: TASK_STATE_CANCELLED reason: "requested" } }
        events { effect_conflicted { step_index: 1 } }
        """,
        task);
    return task.getEventsList();
  }

  private void setTask(long instance, List<HistoryEvent> events) {
    api.cluster.task =
        TaskSnapshot.newBuilder()
            .setSummary(api.cluster.task.getSummary().toBuilder().setInstance(instance))
            .addAllEvents(events)
            .build();
  }

  private int getLastFirstSequence() {
    return api.cluster.queries.getLast().getGetTask().getFirstSequence();
  }
}
