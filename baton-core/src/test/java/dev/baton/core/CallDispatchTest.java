package dev.baton.core;

import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.core.RecordingGateway.QUERYABLE;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.SendPermit;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.core.state.StateKeys;
import dev.baton.protocol.Command;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.SetProviderPaused;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.TaskNotification;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CallDispatchTest extends ShardFixture {
  @Test
  void forwardsResultWhoseHandlerThrows() {
    startEffect(PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    worker.failsToSend = true;
    assertThatThrownBy(this::proposeCommands).isInstanceOf(IllegalStateException.class);
    worker.failsToSend = false;

    runFor(Duration.ofMillis(100));
    executeCommand(forwardedCommands.getFirst().toBuilder());

    assertThat(getOutcomes()).containsExactly(OUTCOME_SUCCEEDED);
    assertThat(worker.notifications)
        .extracting(TaskNotification::getKindCase)
        .endsWith(
            TaskNotification.KindCase.SPECULATIVE, TaskNotification.KindCase.CONFIRMED_STEP_INDEX);
  }

  @Test
  void releasesReservationIfTheRequestCannotBeRead() {
    gateway.hasCapacity = false;
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN));
    shard.saveState();
    store.write(
        store.getAppliedIndex(),
        List.of(new Mutation(Keyspace.HISTORY, StateKeys.encodeEventKey(1, 1), null)));
    gateway.hasCapacity = true;

    runFor(Duration.ofSeconds(1));

    assertThat(gateway.openReservationCount).isZero();
    assertThat(gateway.calls).isEmpty();
    assertThat(committedEntries)
        .flatExtracting(LogEntry::getCommandsList)
        .filteredOn(Command::hasReportAttempt)
        .extracting(command -> command.getReportAttempt().getResult().getStatus())
        .containsOnly(ATTEMPT_STATUS_NOT_SENT);
  }

  @Test
  void copiesBodyOfAWaitingCallOutOfTheInput() {
    gateway.hasCapacity = false;
    StartTask.Builder start = buildStart(TASK_ID);
    start.getSpecificationBuilder().setInput(ByteString.copyFromUtf8("[1,19.90]"));
    executeCommand(Command.newBuilder().setStartTask(start));
    StepDefinition.Builder step = buildEffect(PLAIN);
    step.getRequestBuilder().getBodyInInputBuilder().setOffset(3).setLength(5);
    scheduleStep(TASK_ID, 0, step);
    shard.saveState();
    gateway.hasCapacity = true;
    runFor(Duration.ofSeconds(1));

    // A body that retains the input's array would change with it.
    Arrays.fill(store.get(Keyspace.HISTORY, StateKeys.encodeEventKey(1, 0)), (byte) 0);

    assertThat(gateway.calls.getFirst().call().request().getBody().toStringUtf8())
        .isEqualTo("19.90");
  }

  @Test
  void dropsQueuedCallOfAPausedProvider() {
    RecordingGateway.Call call = startEffect(PLAIN);

    executeCommand(buildPause(true));

    assertThat(call.permit().tryConsume()).isEqualTo(SendPermit.Decision.DROP);
  }

  @Test
  void dropsQueuedStatusQueryOfAPausedProviderAndQueriesAgainAfterTheResume() {
    startEffect(QUERYABLE).sendAndCompleteWith(ATTEMPT_STATUS_UNKNOWN);
    runFor(Duration.ofSeconds(5));
    var pause = buildPause(true);
    pause.getSetProviderPausedBuilder().setProvider(QUERYABLE);

    executeCommand(pause);

    assertThat(gateway.queryPermits)
        .extracting(SendPermit::tryConsume)
        .containsExactly(SendPermit.Decision.DROP);
    gateway.statusQueries.getFirst().accept(new StatusQueryResult.Inconclusive());
    pause.getSetProviderPausedBuilder().setPaused(false);
    executeCommand(pause);
    runFor(Duration.ofSeconds(5));
    assertThat(gateway.queryPermits)
        .extracting(SendPermit::tryConsume)
        .containsExactly(SendPermit.Decision.DROP, SendPermit.Decision.SEND);
  }

  @Test
  void ignoresResumeThatIsDeliveredAgainAfterALaterPause() {
    Command.Builder resume = buildPause(false).setRequestId(7);
    executeCommand(resume);
    executeCommand(buildPause(true).setRequestId(8));

    executeCommand(resume);

    assertThat(shard.buildSummary().getPausedProvidersMap()).containsKey(PLAIN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savesThatAQueuedCallIsUnsentBeforeConfirmingAPause(boolean isPermitCommitted) {
    startTask(TASK_ID);
    submitUpdate(buildUpdate(TASK_ID, 0, buildEffect(PLAIN)));
    proposeCommands();
    if (isPermitCommitted) {
      settle();
    }
    var isConfirmed = new AtomicBoolean();
    shard.submitCommand(buildPause(true).build(), result -> isConfirmed.set(true));
    for (int round = 0; round < 10 && !isConfirmed.get(); round++) {
      advanceClock(Duration.ofMillis(10));
      proposeCommands();
      commitEntries();
    }
    assertThat(isConfirmed).isTrue();

    takeOver();
    runFor(Duration.ofSeconds(5));

    assertThat(listEffects(false)).isEmpty();
    executeCommand(buildPause(false));
    runFor(Duration.ofMillis(100));
    assertThat(gateway.calls)
        .extracting(call -> call.permit().tryConsume())
        .containsExactly(SendPermit.Decision.DROP, SendPermit.Decision.SEND);
  }

  @Test
  void reportsOnlyTheUnusedPermitsAsUnsentWhenTheTermEnds() {
    RecordingGateway.Call queuedCall = startEffect(PLAIN);
    startTask("sent");
    scheduleStep("sent", 0, buildEffect(PLAIN));
    assertThat(gateway.calls.getLast().permit().tryConsume()).isEqualTo(SendPermit.Decision.SEND);

    shard.stopLeading();
    runFor(Duration.ofMillis(100));
    areAllVotersAlive = true;
    takeOver();
    executeCommand(buildPause(true));
    forwardedCommands.forEach(command -> executeCommand(command.toBuilder()));
    runFor(Duration.ofSeconds(5));

    assertThat(listEffects(false))
        .extracting(effect -> effect.getStep().getTaskId())
        .containsExactly("sent");
    assertThat(queuedCall.permit().tryConsume()).isEqualTo(SendPermit.Decision.DROP);
  }

  private static Command.Builder buildPause(boolean isPaused) {
    return Command.newBuilder()
        .setSetProviderPaused(
            SetProviderPaused.newBuilder().setProvider(PLAIN).setPaused(isPaused));
  }

  @Test
  void waitsUntilTheLeaderHasLoadedAPlansProvider() {
    gateway.hasProviders = false;
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN));

    gateway.hasProviders = true;
    runFor(Duration.ofSeconds(11));

    assertThat(gateway.calls).hasSize(1);
  }

  @Test
  void queriesButDoesNotResendAtAnotherEndpoint() {
    startEffect(RecordingGateway.DEDUPLICATING_AND_QUERYABLE)
        .sendAndCompleteWith(ATTEMPT_STATUS_UNKNOWN);
    gateway.endpointFingerprint++;
    runFor(Duration.ofSeconds(1));

    gateway.statusQueries.getFirst().accept(new StatusQueryResult.NotFound());
    runFor(Duration.ofSeconds(1));

    assertThat(gateway.statusQueries).hasSize(2);
    assertThat(gateway.calls).hasSize(1);
  }
}
