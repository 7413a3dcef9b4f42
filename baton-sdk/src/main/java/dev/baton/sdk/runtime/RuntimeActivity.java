package dev.baton.sdk.runtime;

import java.lang.management.ManagementFactory;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** What all executions of a runtime report about themselves, without taking a shared lock. */
final class RuntimeActivity {
  /** The executions whose thread is neither blocked on a step nor terminated. */
  final Set<Execution> runningExecutions = ConcurrentHashMap.newKeySet();

  /** The executions that have sent their last update, oldest first. */
  final Queue<Execution> finishedExecutions = new ConcurrentLinkedQueue<>();

  final AtomicLong retainedBytes = new AtomicLong();
  final RuntimeMetrics metrics = new RuntimeMetrics();
  final IsolationQueue isolationQueue = new IsolationQueue();

  private final EstimateCorrection correction =
      new EstimateCorrection(Runtime.getRuntime().maxMemory(), System.nanoTime());

  /** Returns the corrected estimate of the heap that all executions retain. */
  long estimateCacheBytes() {
    return correction.correctEstimate(retainedBytes.get());
  }

  void sampleHeapUse(long nowNanos) {
    long usedBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    correction.recordSample(nowNanos, retainedBytes.get(), usedBytes);
  }
}
