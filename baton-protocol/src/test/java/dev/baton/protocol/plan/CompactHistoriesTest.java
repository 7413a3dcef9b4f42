package dev.baton.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.TaskHistory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompactHistoriesTest {
  private static final ByteString INPUT =
      ByteString.copyFromUtf8(
          """
      {"steps": [
        {"name": "a", "effect": {"provider": "p", "path": "/", "body": {"é": "sent"}}},
        {"name": "b", "effect": {"provider": "p", "path": "/", "body": 7}},
        {"name": "c", "effect": {"provider": "p", "path": "/", "body": {}},
         "compensation": {"provider": "p", "path": "/", "body": "refund"}},
        {"name": "d", "effect": {"provider": "p", "path": "/", "body": [19.90]}}]}
      """);

  @Test
  void removesOnlyBodiesThatAreNeverSentAgainAndPreservesOffsets() {
    List<ProviderRequest> requests = listRequests(INPUT);
    TaskHistory.Builder history = createHistory(/* ignoresReplies= */ false);
    for (int index = 0; index < 4; index++) {
      var event = HistoryEvent.newBuilder();
      event
          .getStepScheduledBuilder()
          .getDefinitionBuilder()
          .setCompensation(index == 3)
          .setRequest(requests.get(index).toBuilder().clearBody());
      history.addEvents(event.build().toByteString());
    }

    CompactHistories.compactHistory(history);

    assertThat(history.getEvents(0).toStringUtf8()).doesNotContain("sent");
    List<ProviderRequest> replayed =
        listRequests(
            CompactHistories.expandHistory(history.build()).getFirst().getStarted().getInput());
    assertThat(replayed.stream().map(ProviderRequest::getBodyInInput))
        .isEqualTo(requests.stream().map(ProviderRequest::getBodyInInput).toList());
    assertThat(replayed.subList(3, 5)).isEqualTo(requests.subList(3, 5));
  }

  @ParameterizedTest
  @CsvSource({
    "true,OUTCOME_SUCCEEDED,false",
    "true,OUTCOME_DECLINED,true",
    "false,OUTCOME_SUCCEEDED,true"
  })
  void keepsRepliesThatThePlanMayRead(boolean ignoresReplies, Outcome outcome, boolean isKept) {
    var event = HistoryEvent.newBuilder();
    event
        .getStepCompletedBuilder()
        .getResultBuilder()
        .setOutcome(outcome)
        .getResponseBuilder()
        .setStatusCode(200);
    TaskHistory.Builder history =
        createHistory(ignoresReplies).addEvents(event.build().toByteString());

    CompactHistories.compactHistory(history);

    var result =
        CompactHistories.expandHistory(history.build()).getLast().getStepCompleted().getResult();
    assertThat(result.getOutcome()).isEqualTo(outcome);
    assertThat(result.hasResponse()).isEqualTo(isKept);
  }

  private static TaskHistory.Builder createHistory(boolean ignoresReplies) {
    var start = HistoryEvent.newBuilder();
    start.getStartedBuilder().setInput(INPUT).setIgnoresReplies(ignoresReplies);
    return TaskHistory.newBuilder().addEvents(start.build().toByteString());
  }

  private static List<ProviderRequest> listRequests(ByteString input) {
    return PlanParser.parsePlan(input).listRequests().stream()
        .map(Plan.PlannedRequest::request)
        .toList();
  }
}
