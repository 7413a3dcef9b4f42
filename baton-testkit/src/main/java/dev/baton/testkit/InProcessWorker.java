package dev.baton.testkit;

import static com.google.common.base.Preconditions.checkState;

import dev.baton.core.port.WorkerSession;
import dev.baton.protocol.Hello;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.WorkerMessage;
import dev.baton.sdk.runtime.RuntimeSession;
import dev.baton.sdk.runtime.RuntimeSettings;
import dev.baton.sdk.runtime.TaskRegistry;
import dev.baton.sdk.runtime.TaskRuntime;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The real worker runtime. It runs one message at a time, which makes tests deterministic. */
final class InProcessWorker implements WorkerSession, AutoCloseable {
  static final String REGION = "test";

  private static final long POLL_INTERVAL_NANOS = 20_000;
  private static final RuntimeSettings SETTINGS =
      new RuntimeSettings(
          /* cacheLimitBytes= */ 0,
          RuntimeSettings.DEFAULT.codeTimeout(),
          /* deploymentTimeout= */ Duration.ZERO,
          RuntimeSettings.DEFAULT.tracerProvider());

  private final Queue<WorkerMessage> sentMessages = new ConcurrentLinkedQueue<>();
  private final TaskRuntime runtime;
  private final RuntimeSession session;
  private final Hello hello;

  InProcessWorker(String name, TaskRegistry registry, InstantSource clock) {
    this(name, new TaskRuntime(registry, clock, SETTINGS));
  }

  private InProcessWorker(String name, TaskRuntime runtime) {
    this.runtime = runtime;
    session = runtime.openSession(sentMessages::add);
    hello = runtime.createHello(name, REGION);
  }

  /** Ends this session, and returns the next one of the same worker. */
  InProcessWorker reconnect() {
    session.close();
    return new InProcessWorker(hello.getWorkerName(), runtime);
  }

  @Override
  public Hello getHello() {
    return hello;
  }

  /** Returns once task code has blocked. It has no timeout, so that breakpoints can be used. */
  @Override
  public void sendMessage(ServerMessage message) {
    session.handleMessage(message);
    while (!runtime.isIdle()) {
      checkState(
          !Thread.currentThread().isInterrupted(), "Interrupted while task code was running");
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }

  /** Evicts every waiting task. The cache limit has no effect otherwise. */
  void evictTasks() {
    runtime.runMaintenance(System.nanoTime() + Duration.ofHours(1).toNanos());
  }

  @Nullable WorkerMessage pollMessage() {
    return sentMessages.poll();
  }

  @Override
  public void close() {
    session.close();
    runtime.close();
  }
}
