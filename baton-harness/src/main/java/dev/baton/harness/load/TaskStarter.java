package dev.baton.harness.load;

import static it.unimi.dsi.fastutil.HashCommon.murmurHash3;

import dev.baton.harness.client.TaskClient;
import dev.baton.harness.client.TaskClient.CallRequest;
import dev.baton.harness.load.RequestSender.RetryPolicy;
import dev.baton.harness.record.Event;
import dev.baton.harness.record.Event.TaskOrigin;
import dev.baton.harness.record.Event.TaskPlanned;
import dev.baton.harness.record.Event.WriteKind;
import dev.baton.harness.record.ReplyCode;
import dev.baton.harness.workload.CallId;
import dev.baton.harness.workload.PayloadTemplate;
import dev.baton.harness.workload.ProviderSettings;
import dev.baton.harness.workload.TaskPlan;
import dev.baton.harness.workload.WorkloadSettings;
import io.vertx.core.buffer.Buffer;
import java.util.List;
import java.util.function.Consumer;

/** Numbers tasks and sends their start requests. */
final class TaskStarter {
  private final long seed;
  private final PayloadTemplate requestTemplate;
  private final List<ProviderSettings> providers;
  private final TaskClient client;
  private final RequestSender sender;
  private final TaskDriver driver;
  private final Consumer<Event> recorder;
  private final LoadShare share;
  private int taskCount;

  TaskStarter(
      WorkloadSettings settings,
      List<ProviderSettings> providers,
      TaskClient client,
      RequestSender sender,
      TaskDriver driver,
      Consumer<Event> recorder,
      LoadShare share) {
    this.seed = settings.seed();
    this.requestTemplate = new PayloadTemplate(settings.requestBytes());
    this.providers = providers;
    this.client = client;
    this.sender = sender;
    this.driver = driver;
    this.recorder = recorder;
    this.share = share;
  }

  LiveTask createTask(TaskPlan plan, TaskOrigin origin, int regionIndex, long scheduledNanos) {
    var task = new LiveTask(share.computeTaskIndex(taskCount++), regionIndex, plan);
    recorder.accept(new TaskPlanned(task.taskIndex, scheduledNanos, origin, plan));
    driver.addTask(task);
    return task;
  }

  void sendStart(LiveTask task, int regionIndex, RetryPolicy policy, Runnable completion) {
    sender.sendWrite(
        WriteKind.START,
        new CallId(task.taskIndex, 0),
        client.startTask(task.taskIndex, task.plan, stepIndex -> createCall(task, stepIndex)),
        regionIndex,
        policy,
        code -> {
          if (code.isSuccess()) {
            driver.handleStartAcknowledged(task);
          } else if (code == ReplyCode.OVERLOADED) {
            driver.handleStartOverloaded(task);
          } else if (regionIndex == task.homeRegionIndex) {
            driver.handleStartAbandoned(task);
          }
          completion.run();
        });
  }

  /** Payloads are a function of the seed, so every attempt sends the same bytes. */
  private CallRequest createCall(LiveTask task, int stepIndex) {
    long reference = murmurHash3(murmurHash3(seed) + (long) task.taskIndex * Long.SIZE + stepIndex);
    return new CallRequest(
        providers.get(task.plan.getProviderIndex(stepIndex)).name(),
        () -> Buffer.buffer(requestTemplate.createPayload(reference)));
  }
}
