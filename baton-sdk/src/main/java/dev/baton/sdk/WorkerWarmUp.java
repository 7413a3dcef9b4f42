package dev.baton.sdk;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.InputBodies;
import dev.baton.protocol.Messages;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.StepScheduled;
import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.WorkerMessage;
import dev.baton.protocol.plan.Plan;
import dev.baton.sdk.mapping.ValueMapping;
import dev.baton.sdk.plan.PlanTask;
import dev.baton.sdk.runtime.RuntimeSession;
import dev.baton.sdk.runtime.RuntimeSettings;
import dev.baton.sdk.runtime.TaskRegistry;
import dev.baton.sdk.runtime.TaskRuntime;
import java.time.InstantSource;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Runs and replays a plan in memory. A new worker would otherwise load classes while its first
 * tasks wait, which takes seconds on a busy machine.
 */
final class WorkerWarmUp {
  private static final String BODY =
      """
      {"reference":"sample","items":[{"id":1,"unit_amount":19.90,"is_refundable_fare":false}]}""";

  private static final String INPUT =
      """
      {"on_decline":"continue","steps":[
        {"name":"first","effect":%1$s},
        {"name":"delay","sleep_ms":1000},
        {"parallel":[{"name":"second","effect":%1$s},{"name":"third","effect":%1$s}]},
        {"name":"approval","signal":"approved"}]}"""
          .formatted("{\"provider\":\"none\",\"path\":\"/\",\"body\":" + BODY + "}");

  private static final TaskSpecification SPECIFICATION =
      TaskSpecification.newBuilder()
          .setType(Plan.TASK_TYPE)
          .setTypeVersion(PlanTask.VERSION)
          .setInput(ByteString.copyFromUtf8(INPUT))
          .build();

  private static final StepResult RESULT =
      StepResult.newBuilder()
          .setOutcome(Outcome.OUTCOME_SUCCEEDED)
          .setResponse(ProviderResponse.newBuilder().setBody(ByteString.copyFromUtf8(BODY)))
          .build();

  private static boolean hasRun;

  private final BlockingQueue<ByteString> replies = new LinkedBlockingQueue<>();
  private final RuntimeSession session;

  private WorkerWarmUp() {
    TaskRegistry registry =
        TaskRegistry.EMPTY.withTaskType(
            Plan.TASK_TYPE, PlanTask.VERSION, JsonPayload.class, new PlanTask());
    session =
        new TaskRuntime(registry, InstantSource.system(), RuntimeSettings.DEFAULT)
            .openSession(reply -> replies.add(reply.toByteString()));
  }

  static synchronized void warmUpOnce() {
    if (hasRun) {
      return;
    }
    hasRun = true;
    runPlan();
    // Unlike a plan, other tasks also map JSON to their own types.
    ValueMapping.INSTANCE.readValue(SPECIFICATION.getInput(), PlanTask.Result.class);
  }

  static void runPlan() {
    var warmUp = new WorkerWarmUp();
    try (warmUp.session) {
      warmUp.replayTask(warmUp.runTask(ExecutionId.newBuilder().setTaskId("warm-up").build()));
    }
  }

  /** Returns the task's history, addressed to its next execution. */
  private TaskHistory runTask(ExecutionId id) {
    var history =
        TaskHistory.newBuilder()
            .setExecution(id.toBuilder().setEpoch(1))
            .setTypeVersion(PlanTask.VERSION);
    addEvent(history, HistoryEvent.newBuilder().setStarted(SPECIFICATION));
    sendNotification(id, TaskNotification.newBuilder().setStarted(SPECIFICATION));
    TaskUpdate update = takeReply().getUpdate();
    while (!update.hasStateChange()) {
      int stepIndex = update.getFirstStepIndex();
      for (StepDefinition step : InputBodies.removeBodies(update).getStepsList()) {
        var completion = StepCompleted.newBuilder().setStepIndex(stepIndex).setResult(RESULT);
        addEvent(
            history,
            HistoryEvent.newBuilder()
                .setStepScheduled(StepScheduled.newBuilder().setDefinition(step)));
        addEvent(history, HistoryEvent.newBuilder().setStepCompleted(completion));
        sendNotification(id, TaskNotification.newBuilder().setSpeculative(completion));
        sendNotification(id, TaskNotification.newBuilder().setConfirmedStepIndex(stepIndex++));
      }
      update = takeReply().getUpdate();
    }
    return history.build();
  }

  private void replayTask(TaskHistory history) {
    sendNotification(history.getExecution(), TaskNotification.newBuilder().setWake(true));
    checkState(takeReply().hasLoad(), "The sample plan was not loaded");
    sendMessage(ServerMessage.newBuilder().setHistory(history));
    StateChanged ending = takeReply().getUpdate().getStateChange();
    checkState(
        ending.getState() == TaskState.TASK_STATE_COMPLETED,
        "The sample plan did not complete: %s",
        ending.getReason());
  }

  private static void addEvent(TaskHistory.Builder history, HistoryEvent.Builder event) {
    history.addEvents(event.build().toByteString());
  }

  private void sendNotification(ExecutionId id, TaskNotification.Builder notification) {
    sendMessage(ServerMessage.newBuilder().setNotification(notification.setExecution(id)));
  }

  private void sendMessage(ServerMessage.Builder message) {
    session.handleMessage(
        Messages.parseWithoutCopy(ServerMessage.parser(), message.build().toByteString()));
  }

  private WorkerMessage takeReply() {
    return Messages.parseWithoutCopy(
        WorkerMessage.parser(), Uninterruptibles.takeUninterruptibly(replies));
  }
}
