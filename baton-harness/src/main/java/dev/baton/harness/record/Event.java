package dev.baton.harness.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.baton.harness.workload.TaskPlan;
import java.util.List;

/**
 * One observation of a client or provider. Times are {@link System#nanoTime} readings, which all
 * processes of a Linux machine take from the same clock.
 */
public sealed interface Event {
  int NO_TASK = -1;
  int UNKNOWN_REGION = -1;

  /** The task that the event concerns, or {@link #NO_TASK}. */
  default int taskIndex() {
    return NO_TASK;
  }

  /** When the observation was complete. */
  long timeNanos();

  /** Returns the 64 bits that stand for an effect key in events. */
  static long hashKey(String effectKey) {
    return Hashing.farmHashFingerprint64().hashBytes(effectKey.getBytes(UTF_8)).asLong();
  }

  /**
   * A request reached a provider.
   *
   * @param receipt the reference in the reply's body
   * @param payloadBytes the size of the request's body plus that of the provider's reply bodies
   */
  record CallArrived(
      int taskIndex,
      int stepIndex,
      long timeNanos,
      int regionIndex,
      long ownerEpoch,
      long keyHash,
      int bodyChecksum,
      Disposition disposition,
      int statusCode,
      long receipt,
      int payloadBytes)
      implements Event {}

  /** What a provider did with an arrival. */
  enum Disposition {
    APPLIED,
    DEDUPLICATED,
    REJECTED
  }

  /** A provider finished the request that arrived at {@code arrivalNanos}. */
  record CallEnded(
      int taskIndex,
      int stepIndex,
      long timeNanos,
      int regionIndex,
      long arrivalNanos,
      Ending ending)
      implements Event {}

  /** How a request to a provider ended. */
  enum Ending {
    OUTCOME_SENT,
    REJECTION_SENT,
    REPLY_LOST,
    CLOSED_BY_CALLER
  }

  /** A provider answered a status query. The task is known only if the key is. */
  record StatusQueried(
      int taskIndex,
      int stepIndex,
      long timeNanos,
      int regionIndex,
      int providerIndex,
      QueryAnswer answer)
      implements Event {}

  /** A provider's answer to a status query. */
  enum QueryAnswer {
    COMPLETED,
    IN_PROGRESS,
    NOT_FOUND,
    OVER_CAP,
    UNAVAILABLE
  }

  /** The load generator scheduled the start of a task for {@code timeNanos}. */
  record TaskPlanned(int taskIndex, long timeNanos, TaskOrigin origin, TaskPlan plan)
      implements Event {}

  /** Why a task was started. */
  enum TaskOrigin {
    ARRIVAL,
    PRELOAD,
    PROBE
  }

  /** One attempt of a write, in one region. */
  record WriteAttempted(
      int taskIndex,
      int stepIndex,
      WriteKind kind,
      int regionIndex,
      long sentNanos,
      long timeNanos,
      ReplyCode code)
      implements Event {}

  /** The kinds of writes. A {@code BURST_SIGNAL} is part of a {@link SignalBurstStarted}. */
  enum WriteKind {
    START,
    SIGNAL,
    BURST_SIGNAL,
    OPERATOR_DECISION
  }

  /** A status read that was answered with a status or with "not found". */
  record StatusRead(
      int taskIndex,
      int regionIndex,
      long scheduledNanos,
      long sentNanos,
      long timeNanos,
      StatusSummary summary)
      implements Event {}

  /** The last read of a task, with all its steps. */
  record FinalStatusRead(StatusRead read, List<StepStatus> steps) implements Event {
    @Override
    public int taskIndex() {
      return read.taskIndex();
    }

    @Override
    public long timeNanos() {
      return read.timeNanos();
    }
  }

  /** An effect appeared in the listing of unresolved effects, or disappeared from it. */
  record ListingChanged(int taskIndex, int stepIndex, long timeNanos, boolean listed, String reason)
      implements Event {}

  /** A client read the whole listing of unresolved effects. */
  record ListingRead(long timeNanos, int effectCount) implements Event {}

  /** The load generator began to signal all waiting tasks. */
  record SignalBurstStarted(long timeNanos) implements Event {}

  /** A thread of the harness ran {@code lagNanos} late at {@code timeNanos}. */
  record HarnessLagged(long timeNanos, Component component, long lagNanos) implements Event {}

  /** The load generator omitted requests because too many were open. */
  record RequestsOmitted(long timeNanos, int requestCount) implements Event {}

  /** The attempts that have ended in the last second, and those of them that got 429. */
  record RepliesCounted(long timeNanos, int replyCount, int overloadedCount) implements Event {}
}
