package dev.baton.sdk.runtime;

import io.opentelemetry.api.trace.Tracer;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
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
  final Tracer tracer;

  private final EstimateCorrection correction =
      new EstimateCorrection(Runtime.getRuntime().maxMemory());

  RuntimeActivity(Tracer tracer) {
    this.tracer = tracer;
  }

  /** Returns the corrected estimate of the heap that all executions retain. */
  long estimateCacheBytes() {
    return correction.correctEstimate(retainedBytes.get());
  }

  void sampleHeapUse() {
    long oldBytes = 0;
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      // A young generation has no threshold.
      if (pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported()) {
        MemoryUsage usage = pool.getCollectionUsage();
        oldBytes += usage == null ? 0 : usage.getUsed();
      }
    }
    correction.recordSample(
        new EstimateCorrection.HeapSample(
            ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed(),
            oldBytes,
            ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                .sum()),
        retainedBytes.get());
  }
}
