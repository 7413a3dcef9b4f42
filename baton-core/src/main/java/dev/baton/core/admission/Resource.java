package dev.baton.core.admission;

import static dev.baton.core.admission.WorkClass.BACKLOG;
import static dev.baton.core.admission.WorkClass.CONTROL;
import static dev.baton.core.admission.WorkClass.READ;
import static dev.baton.core.admission.WorkClass.SIGNAL;
import static dev.baton.core.admission.WorkClass.START;

import java.util.Arrays;

/**
 * What can limit a server. Each resource has the value at which the rate of starts reaches zero,
 * and the classes whose refusal relieves it.
 */
public enum Resource {
  HTTP_THREADS("its HTTP threads are delayed by {} ms", 800, READ, START, SIGNAL, CONTROL),
  SHARD_THREADS("its shard threads are delayed by {} ms", 400, READ, START, BACKLOG, SIGNAL),
  RAFT_THREAD("its Raft thread is delayed by {} ms", 400, READ, START, BACKLOG, SIGNAL),
  /** The commit latency above its minimum, which includes the delays of disks and followers. */
  COMMITS("commits are delayed by {} ms", 500, START, BACKLOG, SIGNAL),
  /** The median of all workers, which may run other task types than a start's. */
  WORKERS("the workers delay tasks by {} ms", 1_500, BACKLOG),
  WORKERS_OF_TYPE("the workers delay tasks of this type by {} ms", 1_500, START),
  PROVIDER_BACKLOG("the calls that wait for providers are at {}% of their limit", 100, START),
  LATE_TIMERS("its timers are late by {} ms", 30_000, START),
  QUEUED_COMMANDS("its journal has queued_bytes={}", 4 << 20, START, BACKLOG, SIGNAL, CONTROL),
  PENDING_REQUESTS("its pending requests hold {} bytes", 64 << 20, READ, START, SIGNAL, CONTROL),
  /** HTTP/2 clients interleave their bodies, so of ever more, none would be complete in time. */
  REQUEST_BODIES("this connection has had many incomplete bodies for {} ms", 1_250, START),
  /** Forwarded requests would fill the links that the results of open calls need. */
  LINKS("its links to other regions are congested, and it lags by {} ms", 2_000, READ, START),
  /** Has no intermediate values, so it is reported only once it is exhausted. */
  HEAP("its heap is {}% full", 0, START),
  /** Is reported like {@link #HEAP}. */
  DISK("its disk has only free_bytes={}", 0, START);

  /** A refusal takes about two thirds of the CPU time of a status read. */
  private static final double CPU_SAVED_BY_READ_REFUSAL = 1.0 / 3;

  private final String causeFormat;
  private final long limit;
  private final int limitedClassMask;

  Resource(String causeFormat, long limit, WorkClass... limitedClasses) {
    this.causeFormat = causeFormat;
    this.limit = limit;
    limitedClassMask = Arrays.stream(limitedClasses).mapToInt(WorkClass::getMask).sum();
  }

  boolean limitsClass(WorkClass workClass) {
    return (limitedClassMask & workClass.getMask()) != 0;
  }

  /** Returns whether a lack of CPU can cause this resource's delay. */
  boolean dependsOnCpu() {
    return switch (this) {
      case HTTP_THREADS, SHARD_THREADS, RAFT_THREAD, COMMITS, WORKERS -> true;
      default -> false;
    };
  }

  /**
   * Returns the factor by which this resource's pressure counts against the usual rate of {@code
   * workClass}. Refused reads hardly relieve the later stages, so those stop the starts first.
   */
  double getUsualRateWeight(WorkClass workClass) {
    return workClass == READ && dependsOnCpu() && this != HTTP_THREADS
        ? CPU_SAVED_BY_READ_REFUSAL
        : 1;
  }

  double computeRatio(long value) {
    return limit == 0 ? Double.POSITIVE_INFINITY : (double) value / limit;
  }

  String describeValue(long value) {
    // String.formatted would be a tenth of a refusal's cost.
    return causeFormat.replace("{}", Long.toString(value));
  }
}
