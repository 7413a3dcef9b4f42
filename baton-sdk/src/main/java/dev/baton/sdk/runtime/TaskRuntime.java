package dev.baton.sdk.runtime;

import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.Hello;
import dev.baton.protocol.WorkerMessage;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Consumer;

/** The executions of one worker, across all its sessions. */
public final class TaskRuntime {
  private final RuntimeSettings settings;
  private final TaskRegistry registry;
  private final InstantSource clock;
  private final long startedAtMillis;
  private final RuntimeActivity activity = new RuntimeActivity();
  private final ExecutionCache cache;
  private final CodeWatchdog watchdog;

  public TaskRuntime(TaskRegistry registry, InstantSource clock, RuntimeSettings settings) {
    this.settings = settings;
    this.registry = registry;
    this.clock = clock;
    startedAtMillis = clock.millis();
    cache = new ExecutionCache(activity, settings.cacheLimitBytes());
    watchdog = new CodeWatchdog(activity, settings.codeTimeout());
  }

  public Hello createHello(String workerName, String region) {
    return Hello.newBuilder()
        .setFormatVersion(FormatVersions.WORKER_PROTOCOL)
        .setWorkerName(workerName)
        .setRegion(region)
        .addAllTaskTypes(registry.getTaskTypes())
        .addAllCompactPlanTypes(registry.listPlanTypes())
        .build();
  }

  /** {@code sender} is called from many threads, and must neither block nor call back. */
  public RuntimeSession openSession(Consumer<WorkerMessage> sender) {
    return openSession(sender, () -> {});
  }

  /**
   * {@code confirmationWait} blocks until a remote server has confirmed the session, or it is
   * closed.
   */
  public RuntimeSession openSession(Consumer<WorkerMessage> sender, Runnable confirmationWait) {
    return new RuntimeSession(this, cache, sender, confirmationWait);
  }

  /** Returns true if no task code will run before the next message arrives. */
  public boolean isIdle() {
    return activity.runningExecutions.isEmpty();
  }

  /** Evicts executions and watches task code until the calling thread is interrupted. */
  public void runMaintenanceLoop() {
    try {
      while (true) {
        Thread.sleep(CodeWatchdog.TICK_INTERVAL);
        runMaintenance(System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  public void runMaintenance(long nowNanos) {
    cache.evictExecutions(nowNanos);
    watchdog.checkExecutions();
    activity.isolationQueue.tick();
  }

  List<Execution> listRunningExecutions() {
    return List.copyOf(activity.runningExecutions);
  }

  void isolateExecution(Execution execution, int workerLossCount) {
    activity.isolationQueue.enqueueExecution(execution, workerLossCount);
  }

  void runTask(Execution execution, RecordedHistory history) {
    var failures =
        new ReplayFailures(execution, history, settings.deploymentTimeout(), startedAtMillis);
    new TaskRunner(execution, history, failures).runTask(registry, clock);
  }
}
