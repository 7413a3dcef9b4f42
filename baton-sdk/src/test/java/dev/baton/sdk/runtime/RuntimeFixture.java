package dev.baton.sdk.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.baton.protocol.EpochsRevoked;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.LocalPermit;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.WorkerMessage;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskDefinition;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;

/** Exchanges protocol messages with a runtime, in the role of a server. */
abstract class RuntimeFixture {
  static final int HISTORY_BYTES = 256 << 10;
  static final ExecutionId ID = createId("task-1");
  static final TaskSpecification SPECIFICATION =
      TaskSpecification.newBuilder()
          .setType("test")
          .setTypeVersion(1)
          .setInput(ByteString.copyFromUtf8("\"input\""))
          .build();

  final BlockingQueue<WorkerMessage> sentMessages = new LinkedBlockingQueue<>();
  TaskRuntime runtime;
  RuntimeSession session;

  @AfterEach
  void closeSession() {
    session.close();
    runtime.close();
  }

  static ExecutionId createId(String taskId) {
    return ExecutionId.newBuilder().setTaskId(taskId).setInstance(1).setEpoch(5).build();
  }

  static StepCompleted createCompletion(int stepIndex) {
    return StepCompleted.newBuilder()
        .setStepIndex(stepIndex)
        .setResult(StepResult.newBuilder().setOutcome(Outcome.OUTCOME_SUCCEEDED))
        .build();
  }

  static TaskHistory.Builder createHistory(ExecutionId id, String... openSleepNames) {
    var history = TaskHistory.newBuilder().setExecution(id).setTypeVersion(1);
    history.addEvents(HistoryEvent.newBuilder().setStarted(SPECIFICATION).build().toByteString());
    for (String name : openSleepNames) {
      var event = HistoryEvent.newBuilder();
      event
          .getStepScheduledBuilder()
          .getDefinitionBuilder()
          .setName(name)
          .setKind(StepKind.STEP_KIND_SLEEP);
      history.addEvents(event.build().toByteString());
    }
    return history;
  }

  static String sleepTwice(TaskContext context, String input) {
    context.sleep("first", Duration.ofMinutes(1));
    context.sleep("second", Duration.ofMinutes(1));
    return input;
  }

  /** The cache has room for one execution, and the code timeout is ten maintenance runs. */
  void openSession(TaskDefinition<String, ?> code) {
    openSession(code, /* cacheLimitBytes= */ 6_000);
  }

  void openSession(TaskDefinition<String, ?> code, long cacheLimitBytes) {
    runtime =
        new TaskRuntime(
            TaskRegistry.EMPTY.withTaskType("test", 1, String.class, code),
            InstantSource.system(),
            new RuntimeSettings(
                cacheLimitBytes,
                CodeWatchdog.TICK_INTERVAL.multipliedBy(10),
                Duration.ofHours(1),
                RuntimeSettings.DEFAULT.tracerProvider()));
    session = runtime.openSession(sentMessages::add);
  }

  void sendNotification(ExecutionId id, UnaryOperator<TaskNotification.Builder> kind) {
    session.handleMessage(
        ServerMessage.newBuilder()
            .setNotification(kind.apply(TaskNotification.newBuilder().setExecution(id)))
            .build());
  }

  void startTask(ExecutionId id) {
    sendNotification(id, notification -> notification.setStarted(SPECIFICATION));
  }

  void wakeTask(ExecutionId id) {
    sendNotification(id, notification -> notification.setHistoryBytes(HISTORY_BYTES).setWake(true));
  }

  void completeStep(ExecutionId id, int stepIndex) {
    sendNotification(id, notification -> notification.setCompleted(createCompletion(stepIndex)));
  }

  void grantPermit(int stepIndex) {
    var permit = LocalPermit.newBuilder().setStepIndex(stepIndex).setGranted(true);
    sendNotification(ID, notification -> notification.setLocalPermit(permit));
  }

  void sendHistory(TaskHistory.Builder history) {
    session.handleMessage(ServerMessage.newBuilder().setHistory(history).build());
  }

  void revokeEpoch(long epoch) {
    session.handleMessage(
        ServerMessage.newBuilder().setRevoked(EpochsRevoked.newBuilder().addEpochs(epoch)).build());
  }

  /** Returns what the runtime has sent by the time that all task code has blocked. */
  @CanIgnoreReturnValue
  List<WorkerMessage> takeMessages() {
    await().pollInterval(Duration.ofMillis(1)).until(runtime::isIdle);
    List<WorkerMessage> messages = new ArrayList<>();
    sentMessages.drainTo(messages);
    return messages;
  }

  TaskUpdate takeOnlyUpdate() {
    List<WorkerMessage> messages = takeMessages();
    assertThat(messages).singleElement().matches(WorkerMessage::hasUpdate);
    return messages.getFirst().getUpdate();
  }
}
