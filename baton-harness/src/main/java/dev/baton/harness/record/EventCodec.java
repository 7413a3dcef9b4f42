package dev.baton.harness.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.harness.record.Event.CallArrived;
import dev.baton.harness.record.Event.CallEnded;
import dev.baton.harness.record.Event.Disposition;
import dev.baton.harness.record.Event.Ending;
import dev.baton.harness.record.Event.FinalStatusRead;
import dev.baton.harness.record.Event.HarnessLagged;
import dev.baton.harness.record.Event.ListingChanged;
import dev.baton.harness.record.Event.ListingRead;
import dev.baton.harness.record.Event.QueryAnswer;
import dev.baton.harness.record.Event.RepliesCounted;
import dev.baton.harness.record.Event.RequestsOmitted;
import dev.baton.harness.record.Event.SignalBurstStarted;
import dev.baton.harness.record.Event.StatusQueried;
import dev.baton.harness.record.Event.StatusRead;
import dev.baton.harness.record.Event.TaskOrigin;
import dev.baton.harness.record.Event.TaskPlanned;
import dev.baton.harness.record.Event.WriteAttempted;
import dev.baton.harness.record.Event.WriteKind;
import dev.baton.harness.workload.TaskPlan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes an event as a frame: length (2 bytes), task index (4), type tag (1), and the fields in
 * declaration order. Files are read only by the version that wrote them.
 */
final class EventCodec {
  static final int MAX_FRAME_BYTES = 2048;
  static final int TASK_INDEX_OFFSET = Short.BYTES;

  private static final byte CALL_ARRIVED = 1;
  private static final byte CALL_ENDED = 2;
  private static final byte STATUS_QUERIED = 3;
  private static final byte TASK_PLANNED = 4;
  private static final byte WRITE_ATTEMPTED = 5;
  private static final byte STATUS_READ = 6;
  private static final byte FINAL_STATUS_READ = 7;
  private static final byte LISTING_CHANGED = 8;
  private static final byte LISTING_READ = 9;
  private static final byte SIGNAL_BURST_STARTED = 10;
  private static final byte HARNESS_LAGGED = 11;
  private static final byte REQUESTS_OMITTED = 12;
  private static final byte REPLIES_COUNTED = 13;

  private EventCodec() {}

  static void writeFrame(Event event, ByteBuffer out) {
    int start = out.position();
    out.putShort((short) 0).putInt(event.taskIndex());
    switch (event) {
      case CallArrived call -> {
        out.put(CALL_ARRIVED).put((byte) call.stepIndex()).putLong(call.timeNanos());
        out.put((byte) call.regionIndex()).putLong(call.ownerEpoch()).putLong(call.keyHash());
        out.putInt(call.bodyChecksum()).put(encodeEnum(call.disposition()));
        out.putShort((short) call.statusCode()).putLong(call.receipt()).putInt(call.payloadBytes());
      }
      case CallEnded call -> {
        out.put(CALL_ENDED).put((byte) call.stepIndex()).putLong(call.timeNanos());
        out.put((byte) call.regionIndex()).putLong(call.arrivalNanos());
        out.put(encodeEnum(call.ending()));
      }
      case StatusQueried query -> {
        out.put(STATUS_QUERIED).put((byte) query.stepIndex()).putLong(query.timeNanos());
        out.put((byte) query.regionIndex()).put((byte) query.providerIndex());
        out.put(encodeEnum(query.answer()));
      }
      case TaskPlanned task -> {
        out.put(TASK_PLANNED).putLong(task.timeNanos()).put(encodeEnum(task.origin()));
        task.plan().writeTo(out);
      }
      case WriteAttempted write -> {
        out.put(WRITE_ATTEMPTED).put((byte) write.stepIndex()).put(encodeEnum(write.kind()));
        out.put((byte) write.regionIndex()).putLong(write.sentNanos());
        out.putLong(write.timeNanos()).put(encodeEnum(write.code()));
      }
      case StatusRead read -> writeStatusRead(read, out.put(STATUS_READ));
      case FinalStatusRead status -> {
        writeStatusRead(status.read(), out.put(FINAL_STATUS_READ));
        writeSteps(status.steps(), out);
      }
      case ListingChanged change -> {
        out.put(LISTING_CHANGED).put((byte) change.stepIndex()).putLong(change.timeNanos());
        out.put((byte) (change.listed() ? 1 : 0));
        writeText(change.reason(), out);
      }
      case ListingRead listing ->
          out.put(LISTING_READ).putLong(listing.timeNanos()).putInt(listing.effectCount());
      case SignalBurstStarted burst -> out.put(SIGNAL_BURST_STARTED).putLong(burst.timeNanos());
      case HarnessLagged lag -> {
        out.put(HARNESS_LAGGED).putLong(lag.timeNanos());
        out.put(encodeEnum(lag.component())).putLong(lag.lagNanos());
      }
      case RequestsOmitted omitted ->
          out.put(REQUESTS_OMITTED).putLong(omitted.timeNanos()).putInt(omitted.requestCount());
      case RepliesCounted replies -> {
        out.put(REPLIES_COUNTED).putLong(replies.timeNanos());
        out.putInt(replies.replyCount()).putInt(replies.overloadedCount());
      }
    }
    out.putShort(start, (short) (out.position() - start));
  }

  /**
   * Reads the frame at the position of {@code in}, and adds {@code offsetNanos} to its times. Java
   * evaluates arguments from left to right.
   */
  static Event readFrame(ByteBuffer in, long offsetNanos) {
    int taskIndex = in.position(in.position() + TASK_INDEX_OFFSET).getInt();
    byte tag = in.get();
    return switch (tag) {
      case CALL_ARRIVED ->
          new CallArrived(
              taskIndex,
              in.get(),
              in.getLong() + offsetNanos,
              in.get(),
              in.getLong(),
              in.getLong(),
              in.getInt(),
              readEnum(Disposition.values(), in),
              in.getShort(),
              in.getLong(),
              in.getInt());
      case CALL_ENDED ->
          new CallEnded(
              taskIndex,
              in.get(),
              in.getLong() + offsetNanos,
              in.get(),
              in.getLong() + offsetNanos,
              readEnum(Ending.values(), in));
      case STATUS_QUERIED ->
          new StatusQueried(
              taskIndex,
              in.get(),
              in.getLong() + offsetNanos,
              in.get(),
              in.get(),
              readEnum(QueryAnswer.values(), in));
      case TASK_PLANNED ->
          new TaskPlanned(
              taskIndex,
              in.getLong() + offsetNanos,
              readEnum(TaskOrigin.values(), in),
              TaskPlan.readFrom(in));
      case WRITE_ATTEMPTED ->
          new WriteAttempted(
              taskIndex,
              in.get(),
              readEnum(WriteKind.values(), in),
              in.get(),
              in.getLong() + offsetNanos,
              in.getLong() + offsetNanos,
              readEnum(ReplyCode.values(), in));
      case STATUS_READ -> readStatusRead(taskIndex, in, offsetNanos);
      case FINAL_STATUS_READ ->
          new FinalStatusRead(readStatusRead(taskIndex, in, offsetNanos), readSteps(in));
      case LISTING_CHANGED ->
          new ListingChanged(
              taskIndex, in.get(), in.getLong() + offsetNanos, in.get() != 0, readText(in));
      case LISTING_READ -> new ListingRead(in.getLong() + offsetNanos, in.getInt());
      case SIGNAL_BURST_STARTED -> new SignalBurstStarted(in.getLong() + offsetNanos);
      case HARNESS_LAGGED ->
          new HarnessLagged(
              in.getLong() + offsetNanos, readEnum(Component.values(), in), in.getLong());
      case REQUESTS_OMITTED -> new RequestsOmitted(in.getLong() + offsetNanos, in.getInt());
      case REPLIES_COUNTED ->
          new RepliesCounted(in.getLong() + offsetNanos, in.getInt(), in.getInt());
      default -> throw new IllegalStateException("Corrupt event file: unknown tag=" + tag);
    };
  }

  private static void writeStatusRead(StatusRead read, ByteBuffer out) {
    StatusSummary summary = read.summary();
    out.put((byte) read.regionIndex()).putLong(read.scheduledNanos());
    out.putLong(read.sentNanos()).putLong(read.timeNanos());
    out.put(encodeEnum(summary.state())).putLong(summary.ownerEpoch());
    out.putLong(summary.completedMask()).putLong(summary.unresolvedMask());
    out.putLong(summary.resultChecksum());
  }

  private static StatusRead readStatusRead(int taskIndex, ByteBuffer in, long offsetNanos) {
    return new StatusRead(
        taskIndex,
        in.get(),
        in.getLong() + offsetNanos,
        in.getLong() + offsetNanos,
        in.getLong() + offsetNanos,
        new StatusSummary(
            readEnum(StatusSummary.State.values(), in),
            in.getLong(),
            in.getLong(),
            in.getLong(),
            in.getLong()));
  }

  private static void writeSteps(List<StepStatus> steps, ByteBuffer out) {
    out.put((byte) steps.size());
    for (StepStatus step : steps) {
      out.put((byte) step.stepIndex()).put(encodeEnum(step.state()));
      out.putShort((short) step.statusCode()).putLong(step.keyHash()).putLong(step.receipt());
    }
  }

  private static List<StepStatus> readSteps(ByteBuffer in) {
    int stepCount = in.get();
    List<StepStatus> steps = new ArrayList<>(stepCount);
    while (steps.size() < stepCount) {
      steps.add(
          new StepStatus(
              in.get(),
              readEnum(StepStatus.State.values(), in),
              in.getShort(),
              in.getLong(),
              in.getLong()));
    }
    return steps;
  }

  /** Truncates the text, which is only shown in reports, to keep the frame within its limit. */
  private static void writeText(String text, ByteBuffer out) {
    byte[] bytes = text.getBytes(UTF_8);
    int length = Math.min(bytes.length, Byte.MAX_VALUE);
    out.put((byte) length).put(bytes, 0, length);
  }

  private static String readText(ByteBuffer in) {
    byte[] bytes = new byte[in.get()];
    in.get(bytes);
    return new String(bytes, UTF_8);
  }

  private static <T> T readEnum(T[] constants, ByteBuffer in) {
    return constants[in.get()];
  }

  @SuppressWarnings("EnumOrdinal") // The reader is the same build as the writer.
  private static byte encodeEnum(Enum<?> value) {
    return (byte) value.ordinal();
  }
}
