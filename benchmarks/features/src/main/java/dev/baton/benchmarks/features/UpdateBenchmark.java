package dev.baton.benchmarks.features;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import dev.baton.sdk.BatonClient;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.Update;
import java.util.List;
import java.util.UUID;

/** Times updates beside signals, whose acknowledgement takes one commit, and new runs. */
final class UpdateBenchmark {
  private static final String TASK_TYPE = "echo";
  private static final int SAMPLE_COUNT = 30;
  private static final int LARGE_VALUE_LENGTH = 1_000_000;

  private final Environment environment;
  private final Timings timings;
  private final int repeatCount;

  UpdateBenchmark(Environment environment, int repeatCount) {
    this.environment = environment;
    this.repeatCount = repeatCount;
    timings = environment.timings();
  }

  /** Answers {@code updatesPerRun} updates with their values in each run. */
  private static Void echoUpdates(TaskContext context, Integer updatesPerRun) {
    for (int index = 0; index < updatesPerRun; index++) {
      Update<JsonPayload> update = context.awaitUpdate("echo", JsonPayload.class);
      update.reply(update.getValue());
    }
    return context.continueAsNewRun(updatesPerRun);
  }

  void measureCounts(List<Integer> updateCounts) throws Exception {
    try (var client = new BatonClient(environment.cluster().createEndpoint("client"));
        var _ =
            BatonWorker.builder(environment.cluster().createEndpoint("worker"), "a")
                .registerTaskType(TASK_TYPE, 1, Integer.class, UpdateBenchmark::echoUpdates)
                .start()) {
      client.startTask("warm-up", TASK_TYPE, 100);
      Concurrency.runAll(5_000, 16, _ -> sendUpdate(environment.http(), "warm-up", 10));
      for (int updateCount : updateCounts) {
        timings.measureIdleUse();
        measureTask(client, updateCount);
      }
    }
  }

  private void measureTask(BatonClient client, int updateCount) throws Exception {
    String size = updateCount + " updates";
    String taskId = "echo-" + updateCount;
    HttpInterface http = environment.http();
    client.startTask(taskId, TASK_TYPE, Integer.MAX_VALUE);
    timings.measureOnce(
        "All updates, 256 at a time",
        "HTTP",
        size,
        () ->
            Concurrency.runAll(
                updateCount, Concurrency.THREAD_COUNT, _ -> sendUpdate(http, taskId, 100)));
    for (var user : Iterables.filter(environment.interfaces(), UserInterface.Client.class)) {
      int count = user instanceof CliInterface ? repeatCount : SAMPLE_COUNT;
      timings.measureInSequence(
          "A further update", user.getName(), size, count, _ -> sendUpdate(user, taskId, 100));
      timings.measureInSequence(
          "A further update of 1 MB",
          user.getName(),
          size,
          2,
          _ -> sendUpdate(user, taskId, LARGE_VALUE_LENGTH));
      timings.measureInSequence(
          "A signal",
          user.getName(),
          size,
          count,
          _ -> user.signalTask(taskId, UUID.randomUUID().toString(), "1"));
    }
    client.startTask(taskId + "-runs", TASK_TYPE, 1);
    timings.measureInSequence(
        "An update and a new run",
        "HTTP",
        size,
        SAMPLE_COUNT,
        _ -> sendUpdate(http, taskId + "-runs", 100));
    timings.measureOnce(
        "All updates, 256 at a time, each in a new run",
        "HTTP",
        size,
        () ->
            Concurrency.runAll(
                updateCount,
                Concurrency.THREAD_COUNT,
                _ -> sendUpdate(http, taskId + "-runs", 100)));
  }

  private static void sendUpdate(UserInterface.Client user, String taskId, int length)
      throws Exception {
    String updateId = UUID.randomUUID().toString();
    String value = '"' + Strings.padEnd(updateId, length, 'x') + '"';
    checkState(
        user.updateTask(taskId, "echo", updateId, value).contains(value),
        "updateId=%s got another answer",
        updateId);
  }
}
