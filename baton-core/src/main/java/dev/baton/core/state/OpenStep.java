package dev.baton.core.state;

import static dev.baton.core.memory.RecordPool.NONE;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_ACCEPTED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_DECLINED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_DECLINED_STORED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.Outcome.OUTCOME_DECLINED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;
import static dev.baton.protocol.StepKind.STEP_KIND_QUERY;
import static dev.baton.protocol.StepState.STEP_STATE_ACCEPTED;
import static dev.baton.protocol.StepState.STEP_STATE_UNRESOLVED;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.baton.core.memory.RecordPool;
import dev.baton.protocol.AttemptId;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.OpenStepRecord;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ReportAttempt;
import dev.baton.protocol.ResendEffect;
import dev.baton.protocol.SendPolicy;
import dev.baton.protocol.StepId;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.wire.Slice;
import dev.baton.protocol.wire.WireReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view of a step that has not completed. It changes through {@link StepTable}. The step is a blob
 * with a few numbers and its serialized record.
 *
 * <p>Each lookup creates another view, and the views of one step are equal. Once the step has
 * closed, a view keeps what it has read last.
 */
public final class OpenStep {
  // The offsets in the blob.
  static final int INDEX = 0;
  static final int TIMER_NUMBER = 4;
  private static final int REVISION = 8;
  private static final int FLAGS = 12;
  private static final int ATTEMPT_COUNT = 16;
  static final int RECORD = 20;

  /** The bits of {@link #FLAGS}. The number of the step's kind is above them. */
  static final class Flag {
    /** {@code Keyspace.LIVE} has a key for this step. */
    static final int STORED = 1 << 0;

    /** The value of that key is current. */
    static final int SAVED = 1 << 1;

    // The indexes of StepTable that have the step.
    static final int LISTED = 1 << 2;
    static final int AWAITS_LISTING = 1 << 3;

    // These repeat what the record says, so that a completion need not decode it.
    static final int LOCAL = 1 << 4;
    static final int HAS_OPEN_PERMIT = 1 << 5;
    static final int HAS_LOST_ATTEMPT = 1 << 6;
    static final int RESENT = 1 << 7;

    private Flag() {}
  }

  private static final int KIND_SHIFT = 8;

  private final Task task;
  private final int index;

  /** The value of {@link TaskMemory#stepChangeCount} for which the fields below are current. */
  private long changeCount = -1;

  private int address;
  private int revision;
  private int flags;
  private int attemptCount;

  // Decoded on demand, each as of its own revision.
  private OpenStepFields fields = OpenStepFields.EMPTY;
  private int fieldsRevision;
  private OpenStepRecord record = OpenStepRecord.getDefaultInstance();
  private int recordRevision;

  OpenStep(Task task, int index) {
    this.task = task;
    this.index = index;
  }

  public static boolean isCallKind(StepKind kind) {
    return kind == STEP_KIND_EFFECT || kind == STEP_KIND_QUERY;
  }

  public Task getTask() {
    return task;
  }

  /** Costs a parse after each change of the step. */
  public OpenStepRecord getRecord() {
    if (findAddress() != NONE && recordRevision != revision) {
      record = getBytes().parseMessage(OpenStepRecord.parser());
      recordRevision = revision;
      task.getId(); // A caller that retains this view can then still build the step's ID.
    }
    return record;
  }

  public StepKind getKind() {
    findAddress();
    return requireNonNull(StepKind.forNumber(flags >>> KIND_SHIFT));
  }

  public int getAttemptCount() {
    findAddress();
    return attemptCount;
  }

  public String getEffectKey() {
    return readText(OpenStepRecord.EFFECT_KEY_FIELD_NUMBER);
  }

  public String getChildTaskId() {
    return readText(OpenStepRecord.CHILD_TASK_ID_FIELD_NUMBER);
  }

  public String getSignalName() {
    return readText(OpenStepRecord.SIGNAL_NAME_FIELD_NUMBER);
  }

  private String readText(int fieldNumber) {
    return WireReader.findField(getBytes(), fieldNumber).getSlice().decodeText();
  }

  public int getUncertainAttemptCount() {
    return getFields().uncertainAttemptCount;
  }

  /** Returns the end of a sleep or the step's timeout, or {@link Long#MAX_VALUE} for never. */
  public long getDueAtMillis() {
    return getFields().dueAtMillis;
  }

  /** Returns whether an operator has had the effect sent again. */
  public boolean isResent() {
    return hasFlag(Flag.RESENT);
  }

  OpenStepFields getFields() {
    if (findAddress() != NONE && fieldsRevision != revision) {
      fields = new OpenStepFields(getBytes());
      fieldsRevision = revision;
    }
    return fields;
  }

  /** Brings this view up to date. Returns {@link RecordPool#NONE} once the step has closed. */
  int findAddress() {
    if (changeCount != task.memory.stepChangeCount) {
      reloadView();
    }
    return address;
  }

  private void reloadView() {
    changeCount = task.memory.stepChangeCount;
    address = StepList.findAddress(task, index);
    if (address == NONE) {
      return;
    }
    Slice blob = task.memory.blobs.getSlice(address, 0);
    flags = RecordPool.getInt(blob.getArray(), blob.getOffset() + FLAGS);
    attemptCount = RecordPool.getInt(blob.getArray(), blob.getOffset() + ATTEMPT_COUNT);
    revision = RecordPool.getInt(blob.getArray(), blob.getOffset() + REVISION);
  }

  /** Returns the serialized record. */
  Slice getBytes() {
    return task.memory.blobs.getSlice(findAddress(), RECORD);
  }

  /** Replaces the record of an open step, which must be in no index of {@link StepTable}. */
  void putBytes(Slice bytes) {
    int oldAddress = findAddress();
    writeRecord(bytes, flags & Flag.STORED);
    StepList.replaceAddress(task, index, oldAddress, address);
  }

  /** Allocates the blob of a new step, and returns its address, for the task's {@link StepList}. */
  int allocateBlob(Slice bytes) {
    writeRecord(bytes, 0);
    task.memory.blobs.putInt(address, INDEX, index);
    task.memory.blobs.putInt(address, TIMER_NUMBER, NONE);
    return address;
  }

  void releaseBlob() {
    StepList.replaceAddress(task, index, findAddress(), NONE);
    task.memory.blobs.releaseBlob(address);
    address = NONE;
    changeCount = ++task.memory.stepChangeCount;
  }

  private void writeRecord(Slice bytes, int otherFlags) {
    fields = new OpenStepFields(bytes);
    fieldsRevision = ++revision;
    attemptCount = fields.attemptCount;
    flags =
        otherFlags
            | fields.kind.getNumber() << KIND_SHIFT
            | (fields.isLocal ? Flag.LOCAL : 0)
            | (fields.openPermitTerm != 0 ? Flag.HAS_OPEN_PERMIT : 0)
            | (fields.hasLostAttempt ? Flag.HAS_LOST_ATTEMPT : 0)
            | (fields.hasResentAfterAttempt ? Flag.RESENT : 0);
    changeCount = ++task.memory.stepChangeCount;

    address = task.memory.blobs.putSuffix(address, RECORD, bytes);
    Slice blob = task.memory.blobs.getSlice(address, 0);
    RecordPool.putInt(blob.getArray(), blob.getOffset() + REVISION, revision);
    RecordPool.putInt(blob.getArray(), blob.getOffset() + FLAGS, flags);
    RecordPool.putInt(blob.getArray(), blob.getOffset() + ATTEMPT_COUNT, attemptCount);
  }

  boolean hasFlag(int flag) {
    findAddress();
    return (flags & flag) != 0;
  }

  void setFlag(int flag, boolean value) {
    findAddress();
    flags = value ? flags | flag : flags & ~flag;
    task.memory.blobs.putInt(address, FLAGS, flags);
    changeCount = ++task.memory.stepChangeCount;
  }

  void markSaved() {
    setFlag(Flag.STORED | Flag.SAVED, true);
  }

  public int getIndex() {
    return index;
  }

  public StepId buildId() {
    return task.buildStepId(getIndex());
  }

  /** Returns whether a gateway sends this step. */
  public boolean isCall() {
    return isCallKind(getKind()) && !hasFlag(Flag.LOCAL);
  }

  public boolean hasOpenPermit() {
    return hasFlag(Flag.HAS_OPEN_PERMIT);
  }

  public boolean mayHaveApplied() {
    return getUncertainAttemptCount() > 0;
  }

  /** Returns whether {@code resend} has been applied before. */
  public boolean isRepeatedResend(ResendEffect resend) {

    return isResent() && resend.getAttempt() <= getRecord().getResentAfterAttempt();
  }

  /** Returns whether the step is in the listing of unresolved effects. */
  public boolean isListed() {
    return hasFlag(Flag.LISTED);
  }

  public long getListingDeadlineMillis() {
    return getFields().getListingDeadlineMillis();
  }

  /**
   * Returns the time from which another attempt under {@code policy} could apply the effect a
   * second time. This is the at-most-once rule.
   */
  public long getResendDeadlineMillis(SendPolicy policy) {
    if (!mayHaveApplied()) {
      return Long.MAX_VALUE;
    }
    long windowMillis =
        Math.min(policy.getResendWindowMillis(), getFirstPolicy(policy).getResendWindowMillis());
    boolean isDeduplicated =
        windowMillis > 0
            && policy.getEndpointFingerprint() == getFirstPolicy(policy).getEndpointFingerprint();
    return isDeduplicated ? getRecord().getUncertainSinceMillis() + windowMillis : 0;
  }

  /** An attempt that was lost with the log is taken to have had the current policy. */
  public SendPolicy getFirstPolicy(SendPolicy currentPolicy) {
    return getRecord().hasPolicy() ? getRecord().getPolicy() : currentPolicy;
  }

  public boolean allowsAttempt(SendPolicy policy, long nowMillis) {
    return !hasOpenPermit() && allowsAttemptAfterPermit(policy, nowMillis);
  }

  /** Like {@link #allowsAttempt}, once the open permit has expired. */
  public boolean allowsAttemptAfterPermit(SendPolicy policy, long nowMillis) {
    return getRecord().getState() != STEP_STATE_ACCEPTED
        && nowMillis < getResendDeadlineMillis(policy);
  }

  /** Returns the result with which {@code report} completes this step, or null if it does not. */
  public @Nullable StepResult findFinalResult(ReportAttempt report) {
    Outcome outcome = findFinalOutcome(report.getResult().getStatus(), report.getAttempt());
    return outcome == null
        ? null
        : StepResult.newBuilder()
            .setOutcome(outcome)
            .setResponse(report.getResult().getResponse())
            .build();
  }

  /** Returns the outcome with which a result of {@code attempt} completes this step, or null. */
  public @Nullable Outcome findFinalOutcome(AttemptStatus status, int attempt) {
    return switch (status) {
      case ATTEMPT_STATUS_SUCCEEDED -> OUTCOME_SUCCEEDED;
      case ATTEMPT_STATUS_ACCEPTED -> getKind() == STEP_KIND_QUERY ? OUTCOME_SUCCEEDED : null;
      default -> isFinalDecline(status, attempt, listUncertainAttempts()) ? OUTCOME_DECLINED : null;
    };
  }

  /** Returns the step's entry in a listing, without regard to {@link DataLosses}. */
  EffectSummary buildListingEntry() {
    String reason =
        getRecord().getReason().isEmpty() ? "provider_unavailable" : getRecord().getReason();
    if (getRecord().getState() == STEP_STATE_UNRESOLVED) {
      return buildSummary().toBuilder().setReason(reason).build();
    }
    return buildSummary().toBuilder()
        .setReason(getRecord().getState() == STEP_STATE_ACCEPTED ? "outcome_overdue" : reason)
        .setListedAtMillis(getFields().getOverdueMillis() + getRecord().getCalendarOffsetMillis())
        .build();
  }

  public EffectSummary buildSummary() {
    EffectSummary.Builder summary = EffectSummary.newBuilder();
    if (getRecord().hasResentAfterAttempt()) {
      summary.setResentAfterAttempt(getRecord().getResentAfterAttempt());
    }
    return summary
        .setStep(buildId())
        .setStepName(getRecord().getName())
        .setProvider(getRecord().getProvider())
        .setEffectKey(getRecord().getEffectKey())
        .setReason(getRecord().getReason())
        .setListedAtMillis(getRecord().getListedAtMillis())
        .setAttemptCount(getRecord().getAttemptCount())
        .setLastStatusCode(getRecord().getLastStatusCode())
        .setCursor(ByteString.copyFrom(encodeListingKey()))
        .build();
  }

  byte[] encodeKey() {
    return StateKeys.encodeOpenStepKey(task.getInstance(), index);
  }

  byte[] encodeListingKey() {
    return StateKeys.encodeConflictKey(task.getInstance(), getIndex());
  }

  /** Returns when the step next needs a timer, or {@link Long#MAX_VALUE} for never. */
  public long getTimerMillis() {
    return getFields().getTimerMillis();
  }

  public List<Integer> listUncertainAttempts() {
    return Lists.transform(getRecord().getUncertainAttemptsList(), AttemptId::getAttempt);
  }

  /** Returns whether {@code status} is a decline that no other attempt can have overridden. */
  public static boolean isFinalDecline(
      AttemptStatus status, int attempt, List<Integer> uncertainAttempts) {
    return switch (status) {
      case ATTEMPT_STATUS_DECLINED_STORED -> true;
      case ATTEMPT_STATUS_DECLINED ->
          uncertainAttempts.stream().allMatch(other -> other == attempt);
      default -> false;
    };
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof OpenStep step && index == step.index && task.equals(step.task);
  }

  @Override
  public int hashCode() {
    return 31 * task.hashCode() + index;
  }
}
