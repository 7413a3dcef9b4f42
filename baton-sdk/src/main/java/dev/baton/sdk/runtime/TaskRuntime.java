package dev.baton.sdk.runtime;

import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.Hello;
import dev.baton.protocol.TraceAttributes;
import dev.baton.protocol.WorkerMessage;
import dev.baton.protocol.json.StringCache;
import dev.baton.sdk.WorkerMetric;
import dev.baton.sdk.mapping.ValueMapping;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** The executions of one worker, across all its sessions. */
public final class TaskRuntime implements AutoCloseable {
  private final RuntimeSettings settings;
  private final TaskRegistry registry;
  private final InstantSource clock;
  private final long startedAtMillis;
  private final RuntimeActivity activity;
  private final StringCache inputStrings = new StringCache();
  private final CarrierLimit carrierLimit;
  private final ExecutionCache cache;
  private final CodeWatchdog watchdog;

  public TaskRuntime(TaskRegistry registry, InstantSource clock, RuntimeSettings settings) {
    this(registry, clock, settings, /* isJvmDedicated= */ false);
  }

  /** See {@link dev.baton.sdk.BatonWorker.Builder#setDedicatedJvm}. */
  public TaskRuntime(
      TaskRegistry registry,
      InstantSource clock,
      RuntimeSettings settings,
      boolean isJvmDedicated) {
    carrierLimit = CarrierLimit.createForScheduler(isJvmDedicated);
    this.settings = settings;
    this.registry = registry;
    this.clock = clock;
    startedAtMillis = clock.millis();
    activity = new RuntimeActivity(settings.tracerProvider().get(TraceAttributes.SCOPE_NAME));
    cache = new ExecutionCache(activity, settings.cacheLimitBytes());
    watchdog = new CodeWatchdog(activity, settings.codeTimeout());
  }

  public Hello createHello(String workerName, String region) {
    return Hello.newBuilder()
        .setFormatVersion(FormatVersions.WORKER_PROTOCOL.newest())
        .setRelease(FormatVersions.RELEASE)
        .setWorkerName(workerName)
        .setRegion(region)
        .setReplaysSamples(true)
        .addAllTaskTypes(registry.getTaskTypes())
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
    return new RuntimeSession(this, cache, activity.metrics, sender, confirmationWait);
  }

  public List<WorkerMetric> createMetrics(IntSupplier sessionCount) {
    return activity.metrics.createMetrics(activity, sessionCount);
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
        activity.sampleHeapUse();
        runMaintenance(System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      carrierLimit.restoreCarriers();
    }
  }

  public void runMaintenance(long nowNanos) {
    carrierLimit.tick();
    cache.evictExecutions(nowNanos);
    watchdog.checkExecutions();
    activity.isolationQueue.tick();
    inputStrings.clear();
    ValueMapping.INSTANCE.clearSharedKeys();
  }

  /** Called for each frame from a server, before its messages are handled. */
  public void recordFrame(int messageCount) {
    carrierLimit.recordFrame(messageCount);
  }

  /** Ends the executions that closed sessions have left. */
  @Override
  public void close() {
    cache.discardAllExecutions();
  }

  List<Execution> listRunningExecutions() {
    return List.copyOf(activity.runningExecutions);
  }

  void isolateExecution(Execution execution, int workerLossCount) {
    activity.isolationQueue.enqueueExecution(execution, workerLossCount);
  }

  ExecutionStage prepareCode(Execution execution, RecordedHistory history) {
    var failures =
        new ReplayFailures(execution, history, settings.deploymentTimeout(), startedAtMillis);
    return new TaskRunner(execution, history, failures).prepareCode(registry, clock, inputStrings);
  }
}
