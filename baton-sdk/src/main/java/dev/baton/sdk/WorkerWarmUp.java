package dev.baton.sdk;

import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Messages;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.protocol.plan.Plan;
import dev.baton.sdk.plan.PlanTask;
import dev.baton.sdk.runtime.RuntimeSession;
import dev.baton.sdk.runtime.RuntimeSettings;
import dev.baton.sdk.runtime.TaskRegistry;
import dev.baton.sdk.runtime.TaskRuntime;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Runs one plan in memory, which loads the classes of the runtime, Protobuf and Jackson. That takes
 * seconds on a busy machine, and a new worker would otherwise do it while its first tasks wait.
 */
final class WorkerWarmUp {
  private static final String INPUT =
      """
      {"steps": [{"name": "call", "effect": {"provider": "none", "path": "/", "body": {}}}]}""";

  private static boolean hasRun;

  private WorkerWarmUp() {}

  static synchronized void runSampleTaskOnce() {
    if (!hasRun) {
      runSampleTask();
      hasRun = true;
    }
  }

  private static void runSampleTask() {
    TaskRegistry registry =
        TaskRegistry.EMPTY.withTaskType(
            Plan.TASK_TYPE, PlanTask.VERSION, JsonPayload.class, new PlanTask());
    var runtime = new TaskRuntime(registry, InstantSource.system(), RuntimeSettings.DEFAULT);
    var specification =
        TaskSpecification.newBuilder()
            .setType(Plan.TASK_TYPE)
            .setInput(ByteString.copyFromUtf8(INPUT));
    var history =
        TaskHistory.newBuilder()
            .setTypeVersion(PlanTask.VERSION)
            .addEvents(HistoryEvent.newBuilder().setStarted(specification).build().toByteString());
    var completion =
        StepCompleted.newBuilder().setResult(StepResult.newBuilder().setOutcome(OUTCOME_SUCCEEDED));
    BlockingQueue<ByteString> replies = new LinkedBlockingQueue<>();
    try (RuntimeSession session = runtime.openSession(reply -> replies.add(reply.toByteString()))) {
      // The replies are a load, the effect and the task's completion.
      for (ServerMessage.Builder message :
          List.of(
              ServerMessage.newBuilder()
                  .setNotification(TaskNotification.newBuilder().setWake(true)),
              ServerMessage.newBuilder().setHistory(history),
              ServerMessage.newBuilder()
                  .setNotification(TaskNotification.newBuilder().setCompleted(completion)))) {
        session.handleMessage(
            Messages.parseWithoutCopy(ServerMessage.parser(), message.build().toByteString()));
        var unused = Uninterruptibles.takeUninterruptibly(replies);
      }
    }
    // Unlike a plan, other tasks also map JSON to their own types.
    JsonCodec.PAYLOAD.readValue(specification.getInput(), PlanTask.Result.class);
  }
}
