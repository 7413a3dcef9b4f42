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
  HTTP_THREADS("its HTTP threads are delayed by %d ms", 400, READ, START, SIGNAL, CONTROL),
  SHARD_THREADS("its shard threads are delayed by %d ms", 400, READ, START, BACKLOG, SIGNAL),
  RAFT_THREAD("its Raft thread is delayed by %d ms", 400, READ, START, BACKLOG, SIGNAL),
  /** The commit latency above its minimum, which includes the delays of disks and followers. */
  COMMITS("commits are delayed by %d ms", 500, START, BACKLOG, SIGNAL),
  WORKERS("the workers delay tasks by %d ms", 1_500, START, BACKLOG, SIGNAL),
  /** The delay of commits or workers, while the server has no spare CPU. */
  CPU("its CPU is saturated, which delays tasks by %d ms", 500, READ),
  PROVIDER_BACKLOG("the calls that wait for providers are at %d%% of their limit", 100, START),
  QUEUED_COMMANDS("its journal has queued_bytes=%d", 4 << 20, START, BACKLOG, SIGNAL, CONTROL),
  PENDING_REQUESTS("its pending requests hold %d bytes", 32 << 20, READ, START, SIGNAL, CONTROL),
  /** Has no intermediate values, so it is reported only once it is exhausted. */
  HEAP("its heap is %d%% full", 0, START),
  /** Is reported like {@link #HEAP}. */
  DISK("its disk has only free_bytes=%d", 0, START);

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

  double computeRatio(long value) {
    return limit == 0 ? Double.POSITIVE_INFINITY : (double) value / limit;
  }

  String describeValue(long value) {
    return causeFormat.formatted(value);
  }
}
