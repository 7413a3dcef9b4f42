package dev.baton.sdk;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.baton.sdk.connection.ConnectionPool;
import dev.baton.sdk.runtime.RuntimeSettings;
import dev.baton.sdk.runtime.TaskRegistry;
import dev.baton.sdk.runtime.TaskRuntime;
import io.opentelemetry.api.OpenTelemetry;
import io.opentelemetry.api.trace.TracerProvider;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Runs the tasks that a cluster assigns to this process.
 *
 * <pre>{@code
 * BatonWorker worker =
 *     BatonWorker.builder(ClusterEndpoint.of("http://127.0.0.1:7100"), "a")
 *         .registerTaskType("book-trip", 1, Trip.class, new BookTrip())
 *         .start();
 * worker.runUntilShutdown();
 * }</pre>
 */
public final class BatonWorker implements AutoCloseable {
  private final TaskRuntime runtime;
  private final ConnectionPool connections;
  private final List<WorkerMetric> metrics;
  private final Thread maintenanceThread;

  private BatonWorker(Builder builder) {
    runtime =
        new TaskRuntime(
            builder.registry,
            InstantSource.system(),
            new RuntimeSettings(
                builder.cacheLimitBytes,
                builder.codeTimeout,
                builder.deploymentTimeout,
                builder.tracerProvider),
            builder.isJvmDedicated);
    connections =
        new ConnectionPool(
            builder.endpoint, runtime.createHello(builder.name, builder.region), runtime);
    metrics = runtime.createMetrics(connections::getSessionCount);
    maintenanceThread =
        Thread.ofPlatform().name("baton-maintenance").start(runtime::runMaintenanceLoop);
    connections.start();
  }

  /** {@code region} is the region in which this process runs, as named in the cluster. */
  public static Builder builder(ClusterEndpoint endpoint, String region) {
    return new Builder(endpoint, region);
  }

  /** Returns the number of servers with which this worker has a session, for health checks. */
  public int getSessionCount() {
    return connections.getSessionCount();
  }

  /** Returns a fixed list of metrics, each of which reads its current value. */
  public List<WorkerMetric> getMetrics() {
    return metrics;
  }

  /** Blocks until the worker is closed, and closes it when the JVM shuts down, as on SIGTERM. */
  public void runUntilShutdown() throws InterruptedException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "baton-drain"));
    awaitClose();
  }

  public void awaitClose() throws InterruptedException {
    maintenanceThread.join();
  }

  /** Waits up to 20 seconds while the servers move this worker's tasks, then disconnects. */
  @Override
  public void close() {
    connections.close();
    runtime.close();
    maintenanceThread.interrupt();
  }

  /** Configures a {@link BatonWorker}. */
  public static final class Builder {
    private final ClusterEndpoint endpoint;
    private final String region;
    private final String name;
    private TaskRegistry registry = TaskRegistry.EMPTY;
    private long cacheLimitBytes = RuntimeSettings.DEFAULT.cacheLimitBytes();
    private Duration codeTimeout = RuntimeSettings.DEFAULT.codeTimeout();
    private Duration deploymentTimeout = RuntimeSettings.DEFAULT.deploymentTimeout();
    private boolean isJvmDedicated;
    private TracerProvider tracerProvider = RuntimeSettings.DEFAULT.tracerProvider();

    private Builder(ClusterEndpoint endpoint, String region) {
      checkArgument(!region.isBlank(), "region must not be blank");
      this.endpoint = endpoint;
      this.region = region;
      name =
          "worker-%d-%08x"
              .formatted(ProcessHandle.current().pid(), ThreadLocalRandom.current().nextInt());
    }

    /**
     * Offers one version of a task type. A task keeps its version unless an operator's retry names
     * another.
     */
    @CanIgnoreReturnValue
    public <I> Builder registerTaskType(
        String type, int version, Class<I> inputType, TaskDefinition<I, ?> definition) {
      TaskRegistry extended = registry.withTaskType(type, version, inputType, definition);
      checkArgument(
          !extended.getTaskTypes().equals(registry.getTaskTypes()),
          "Version %s of task type \"%s\" is already registered",
          version,
          type);
      registry = extended;
      return this;
    }

    /** Sets the estimated heap use above which idle tasks are evicted, to be replayed later. */
    @CanIgnoreReturnValue
    public Builder setCacheLimitBytes(long cacheLimitBytes) {
      this.cacheLimitBytes = cacheLimitBytes;
      return this;
    }

    /** Sets how long task code or one local step may run before its task is suspended. */
    @CanIgnoreReturnValue
    public Builder setCodeTimeout(Duration codeTimeout) {
      this.codeTimeout = codeTimeout;
      return this;
    }

    /** Sets how long a task that needs newer code waits to be moved before it is suspended. */
    @CanIgnoreReturnValue
    public Builder setDeploymentTimeout(Duration deploymentTimeout) {
      this.deploymentTimeout = deploymentTimeout;
      return this;
    }

    /**
     * Declares that the JVM runs nothing but this worker. While it is busy, the worker then limits
     * all virtual threads to one carrier thread, unless one of them waits for 10 ms. That saves a
     * fifth of the tasks' CPU time (journal/worker-runtime.md). It is off by default, because it
     * would delay the virtual threads of an application that embeds the worker.
     */
    @CanIgnoreReturnValue
    public Builder setDedicatedJvm(boolean isJvmDedicated) {
      this.isJvmDedicated = isJvmDedicated;
      return this;
    }

    /** Adds a span to its task's trace for each attempt of a local step. */
    @CanIgnoreReturnValue
    public Builder setOpenTelemetry(OpenTelemetry openTelemetry) {
      tracerProvider = openTelemetry.getTracerProvider();
      return this;
    }

    /** Returns at once. The worker connects, and reconnects, in the background. */
    public BatonWorker start() {
      checkState(!registry.getTaskTypes().isEmpty(), "No task type is registered");
      WorkerWarmUp.warmUpOnce();
      return new BatonWorker(this);
    }
  }
}
