package dev.baton.sdk.runtime;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.protocol.Checkpoint;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.LocalReport;
import dev.baton.protocol.Messages;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.UpdateAnswered;
import dev.baton.protocol.WaitWithdrawal;
import dev.baton.sdk.legacy.ReplayedSetOrder;
import io.opentelemetry.api.trace.Tracer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a task's code: the state that its thread shares with the session's thread.
 *
 * <p>Invariant: every update is sent under this monitor after a check that the execution has not
 * ended, so nothing is sent after {@link #discard} returns, whatever the task's code catches.
 */
final class Execution {
  /** The thread's stack and the runtime's objects. It also bounds the number of executions. */
  private static final int BASE_RETAINED_BYTES = 4 << 10;

  /** Code that has caught this many {@link ExecutionEndedError}s is in a retry loop. */
  private static final int MAX_UNWIND_COUNT = 100;

  private static final Duration END_POLL_INTERVAL = Duration.ofSeconds(1);

  private final long initialHistoryBytes;
  private final RuntimeActivity activity;
  private final StepTable steps = new StepTable();
  private final UpdateBuffer updates;
  private final ExecutionThread thread;
  private @Nullable List<TaskNotification> notificationsDuringLoad = new ArrayList<>();
  private @Nullable ReplayedSetOrder setOrder;
  private volatile ExecutionId id;
  private volatile RuntimeSession session;
  private volatile boolean ended;
  private volatile long idleSinceNanos = System.nanoTime();
  private volatile long earliestResumeNanos;
  private long historyId;
  private long latestHistoryBytes;
  private long retainedBytes;
  private int unwindCount;
  private boolean isEvicted;
  private volatile boolean isDetached;
  private boolean awaitsPermit;
  private boolean isRunningLocalCode;

  Execution(TaskNotification notification, RuntimeSession session, RuntimeActivity activity) {
    id = notification.getExecution();
    initialHistoryBytes = notification.getHistoryBytes();
    latestHistoryBytes = initialHistoryBytes;
    historyId = notification.getCheckpoint().getHistoryId();
    this.session = session;
    this.activity = activity;
    updates = new UpdateBuffer(id, session.getSender());
    thread = new ExecutionThread(this, activity.runningExecutions);
    activity.metrics.cachedTaskCount.increment();
  }

  RuntimeMetrics getMetrics() {
    return activity.metrics;
  }

  Tracer getTracer() {
    return activity.tracer;
  }

  ExecutionId getId() {
    return id;
  }

  long getInitialHistoryBytes() {
    return initialHistoryBytes;
  }

  synchronized long getLatestHistoryBytes() {
    return latestHistoryBytes;
  }

  RuntimeSession getSession() {
    return session;
  }

  synchronized ReplayedSetOrder getSetOrder() {
    if (setOrder == null) {
      setOrder = new ReplayedSetOrder();
    }
    return setOrder;
  }

  /** Must be called before the start. */
  synchronized void replaceSetOrder(ReplayedSetOrder setOrder) {
    this.setOrder = setOrder;
  }

  boolean isEnded() {
    return ended;
  }

  synchronized boolean isEvicted() {
    return isEvicted;
  }

  synchronized void setHistoryId(long historyId) {
    this.historyId = historyId;
  }

  /** Returns whether the task has no owner in this worker, and waits for {@link #tryAdopt}. */
  boolean isDetached() {
    return isDetached;
  }

  /** Returns false unless a {@link Checkpoint} can later show that the task has not changed. */
  synchronized boolean tryDetach(long nowNanos) {
    isDetached = canAdopt();
    if (isDetached && earliestResumeNanos - nowNanos < 0) {
      earliestResumeNanos = nowNanos;
    }
    return isDetached;
  }

  /** Continues under the notification's ID, if a replay of the history would reach this state. */
  synchronized boolean tryAdopt(TaskNotification notification, RuntimeSession newSession) {
    ExecutionId newId = notification.getExecution();
    Checkpoint checkpoint = notification.getCheckpoint();
    if (!canAdopt()
        || newId.getInstance() != id.getInstance()
        || newId.getGeneration() != id.getGeneration()
        || checkpoint.getHistoryId() != historyId
        || checkpoint.getUpdateStamp() != updates.getUpdateStamp()
        || checkpoint.getStepCount() != steps.getStepCount()
        || checkpoint.getCompletedCount() != steps.getCompletedCount()) {
      return false;
    }
    id = newId;
    session = newSession;
    isDetached = false;
    updates.changeOwnership(newId, newSession.getSender());
    return true;
  }

  private boolean canAdopt() {
    return !ended
        && thread.isBlocked()
        && historyId != 0
        && updates.getUpdateStamp() != 0
        && steps.isDescribedByCounts()
        && !Messages.isSample(id);
  }

  /** Returns true until the execution has received a notification or has been started. */
  synchronized boolean isNew() {
    return getThread() == null
        && notificationsDuringLoad != null
        && notificationsDuringLoad.isEmpty();
  }

  long getIdleSinceNanos() {
    return idleSinceNanos;
  }

  void restartIdleTime() {
    idleSinceNanos = System.nanoTime();
  }

  @Nullable Thread getThread() {
    return thread.getThread();
  }

  /** Runs {@code load}, which calls {@link #mergeHistory}, on a new virtual thread. */
  void start(ExecutionStage load) {
    thread.start(load);
  }

  /**
   * Returns null if the execution has ended, or {@code events} is older than a notification that
   * was received during the load.
   */
  synchronized @Nullable RecordedHistory mergeHistory(int typeVersion, List<HistoryEvent> events) {
    if (ended) {
      return null;
    }
    var history = new RecordedHistory(typeVersion, events, steps);
    for (TaskNotification notification : requireNonNull(notificationsDuringLoad)) {
      if (!steps.applyNotification(notification)) {
        return null;
      }
    }
    notificationsDuringLoad = null;
    return history;
  }

  /** Returns false if this execution is behind the journal and must be loaded again. */
  boolean applyNotification(TaskNotification notification) {
    Thread resumedThread = null;
    synchronized (this) {
      ExecutionId notifiedId = notification.getExecution();
      if (notifiedId.getEpoch() != id.getEpoch() || notifiedId.getTerm() != id.getTerm()) {
        return true; // Another session has adopted the execution since the caller's lookup.
      }
      latestHistoryBytes = Math.max(latestHistoryBytes, notification.getHistoryBytes());
      if (notificationsDuringLoad != null) {
        notificationsDuringLoad.add(notification);
      } else if (!ended) {
        if (!steps.applyNotification(notification)) {
          return false;
        }
        if (thread.canResume()) {
          resumedThread = thread.markRunning();
        }
      }
    }
    // Outside the monitor, which the thread enters as soon as it runs.
    LockSupport.unpark(resumedThread);
    return true;
  }

  synchronized void discard() {
    if (!ended) {
      activity.metrics.cachedTaskCount.decrement();
    }
    addRetainedBytes(-retainedBytes);
    ended = true;
    activity.isolationQueue.releaseExecution(this);
    thread.cancelWait();
    if (isRunningLocalCode) {
      requireNonNull(getThread()).interrupt();
    }
  }

  boolean isBlockedBefore(long timeNanos) {
    return thread.isBlocked() && idleSinceNanos - timeNanos < 0;
  }

  /** Returns the rest of a sleep. Any other wait is expected to last as long again as it has. */
  long estimateRemainingWaitNanos(long nowNanos) {
    return Math.abs(earliestResumeNanos - nowNanos);
  }

  /**
   * Returns how long a detached execution has been due, or since it was detached if that is later.
   */
  long getOverdueNanos(long nowNanos) {
    return nowNanos - earliestResumeNanos;
  }

  synchronized boolean discardIfBlockedBefore(long timeNanos) {
    boolean isIdle = isBlockedBefore(timeNanos) && steps.isCommitted() && !awaitsPermit;
    if (isIdle) {
      isEvicted = true;
      discard();
    }
    return isIdle;
  }

  /** Sends the last update, unless the execution has ended. A suspension sends no steps. */
  synchronized void finish(StateChanged change) {
    if (ended) {
      return;
    }
    if (change.getState() == TaskState.TASK_STATE_SUSPENDED) {
      updates.dropSteps();
    }
    updates.flushWithStateChange(steps.getStepCount(), change);
    discard();
    idleSinceNanos = System.nanoTime();
    activity.finishedExecutions.add(this);
  }

  synchronized Step addStep(StepDefinition definition) {
    checkNotEnded();
    updates.addStep(steps.getStepCount(), definition);
    restartCodeTimeout();
    return steps.addNewStep(definition);
  }

  /** Withdraws a signal wait, unless it has ended without a signal. */
  synchronized void withdrawWait(Step step, String signalName) {
    checkNotEnded();
    if (step.isWithdrawn() || (step.isCompleted() && !step.hasSucceeded())) {
      return;
    }
    WaitWithdrawal.Builder withdrawal =
        WaitWithdrawal.newBuilder().setStepIndex(step.getIndex()).setSignalName(signalName);
    if (step.isCompleted()) {
      withdrawal.setResult(step.getResult());
    }
    updates.addWithdrawal(steps.getStepCount(), withdrawal.build());
    step.markWithdrawn();
  }

  synchronized void answerUpdate(UpdateAnswered answer) {
    checkNotEnded();
    updates.addAnswer(steps.getStepCount(), answer);
  }

  synchronized void closeUpdateName(String name) {
    checkNotEnded();
    updates.addClosedName(steps.getStepCount(), name);
  }

  synchronized List<Step> listStepsInProgress() {
    return steps.listStepsInProgress();
  }

  synchronized boolean hasOnlyPassiveSteps() {
    return steps.hasOnlyPassiveSteps();
  }

  synchronized void putLabel(String key, String value) {
    checkNotEnded();
    updates.putLabel(steps.getStepCount(), key, value);
  }

  /** A result is sent at once, so that no later failure of the code or the worker loses it. */
  synchronized void reportLocalEffect(Step step, LocalReport report) {
    checkNotEnded();
    requireNonNull(step.getLocalEffect()).isPermitted = null;
    updates.addLocalReport(steps.getStepCount(), report);
    restartCodeTimeout();
    if (report.hasResult()) {
      steps.completeUncommitted(report.getStepIndex(), report.getResult());
      updates.flush();
    }
  }

  /**
   * Sends the request for an attempt of {@code step}, and returns whether it may run. The permit
   * follows the commit of every earlier result. A suspect of a crash keeps its isolation meanwhile.
   */
  boolean awaitPermit(Step step) {
    LocalEffect effect = requireNonNull(step.getLocalEffect());
    BooleanSupplier isAnswered = () -> effect.isPermitted != null || step.isCompleted();
    synchronized (this) {
      checkNotEnded();
      updates.flush();
      awaitsPermit = true;
      if (!isAnswered.getAsBoolean()) {
        thread.markBlocked(isAnswered);
      }
    }
    parkUntilResumed();
    synchronized (this) {
      awaitsPermit = false;
    }
    return !step.isCompleted() && requireNonNull(effect.isPermitted);
  }

  /** Calls {@code code}, which the end of this execution interrupts. */
  @Nullable Object callInterruptibly(Callable<?> code) throws Exception {
    setRunningLocalCode(true);
    try {
      return code.call();
    } finally {
      setRunningLocalCode(false);
    }
  }

  synchronized boolean isRunningLocalCode() {
    return isRunningLocalCode;
  }

  private synchronized void setRunningLocalCode(boolean isRunning) {
    if (isRunning) {
      checkNotEnded();
    }
    isRunningLocalCode = isRunning;
  }

  synchronized void reportCompensating(String reason) {
    checkNotEnded();
    updates.addDetachedIndexes(steps.getStepCount(), steps.listDetachedIndexes());
    updates.flushWithStateChange(
        steps.getStepCount(), StateChanges.createChange(TaskState.TASK_STATE_COMPENSATING, reason));
  }

  synchronized void setMaxStepCount(int maxStepCount) {
    updates.setMaxStepCount(maxStepCount);
  }

  synchronized List<Step> listStepsWithRequiredOutcome() {
    return steps.listStepsWithRequiredOutcome();
  }

  /** Blocks until {@code condition}, which depends only on step results, is true. */
  void awaitSteps(BooleanSupplier condition) {
    if (blockUnless(condition)) {
      parkUntilResumed();
    }
  }

  /** Sends the buffered steps, and blocks until every known result is committed. */
  void awaitCommit() {
    synchronized (this) {
      checkNotEnded();
      updates.flush();
      if (!steps.isCommitted()) {
        markBlocked(steps::isCommitted);
      }
    }
    parkUntilResumed();
  }

  /**
   * Requires that one of {@code candidates} has completed. It waits for the commit, because a
   * speculative result can arrive before one that precedes it in the history.
   */
  Step findFirstCommitted(List<Step> candidates) {
    awaitCommit();
    synchronized (this) {
      return Collections.min(candidates, Comparator.comparingInt(Step::getCommitOrder));
    }
  }

  /** Throws if the server has ended the session or revoked the task, as after a pause. */
  void confirmSession() {
    session.awaitConfirmation();
    checkNotEnded();
  }

  /** Tells the leader that the code has not crashed the worker, unless an update already has. */
  synchronized void answerLoad() {
    if (!ended && notificationsDuringLoad == null) {
      updates.answerLoad(steps.getStepCount());
    }
  }

  /** Leaves the task runnable for its next owner, and waits without becoming evictable. */
  void awaitEnd(Duration timeout) {
    synchronized (this) {
      if (ended) {
        return;
      }
      updates.flushAsRunnable(steps.getStepCount());
      thread.stopCountingTicks();
      activity.isolationQueue.releaseExecution(this);
    }
    long startNanos = System.nanoTime();
    while (!ended && Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) < 0) {
      Uninterruptibles.sleepUninterruptibly(END_POLL_INTERVAL);
    }
  }

  /** Throws unless the caller is the thread of this execution and may continue. */
  void checkCaller() {
    checkState(
        Thread.currentThread().equals(getThread()),
        "Only the task's own thread may use its TaskContext");
    if (ended && ++unwindCount > MAX_UNWIND_COUNT) {
      activity.runningExecutions.remove(this);
      new Semaphore(0).acquireUninterruptibly(); // A leaked thread costs less than a spinning one.
    }
    checkNotEnded();
  }

  synchronized void setRetainedPayloadBytes(long byteCount) {
    addRetainedBytes(BASE_RETAINED_BYTES + byteCount - retainedBytes);
  }

  synchronized void addRetainedBytes(long byteCount) {
    if (!ended) {
      retainedBytes += byteCount;
      activity.retainedBytes.addAndGet(byteCount);
    }
  }

  void restartCodeTimeout() {
    thread.restartCountingTicks();
  }

  /** Returns the number of watchdog ticks for which the thread has run without reaching a step. */
  int countRunningTick() {
    return thread.countRunningTick();
  }

  private synchronized boolean blockUnless(BooleanSupplier condition) {
    checkNotEnded();
    if (condition.getAsBoolean()) {
      return false;
    }
    updates.flushAsBlocked(steps.getStepCount(), steps.getCompletedCount());
    markBlocked(condition);
    return true;
  }

  private void markBlocked(BooleanSupplier condition) {
    idleSinceNanos = System.nanoTime();
    earliestResumeNanos = idleSinceNanos + steps.estimateRemainingSleepNanos(idleSinceNanos);
    activity.isolationQueue.releaseExecution(this);
    thread.markBlocked(condition);
  }

  private void parkUntilResumed() {
    thread.parkUntilResumed();
    checkNotEnded();
  }

  private void checkNotEnded() {
    if (ended) {
      throw new ExecutionEndedError();
    }
  }
}
