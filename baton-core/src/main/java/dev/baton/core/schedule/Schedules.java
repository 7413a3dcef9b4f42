package dev.baton.core.schedule;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.baton.protocol.LabelRules;
import dev.baton.protocol.PutSchedule;
import dev.baton.protocol.ScheduleTiming;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.TaskHash;
import dev.baton.protocol.TaskSpecification;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.TreeMap;

/** The limits of schedules, their definitions, and the IDs of their tasks. */
public final class Schedules {
  /** The key of the label that names a task's schedule. */
  public static final String LABEL_KEY = "schedule";

  public static final int MAX_COUNT_PER_SHARD = 10_000;

  /** One task stands for all due times that are missed by more than this. */
  public static final int CATCH_UP_MILLIS = 5 * 60_000;

  /** Leaves room for the suffix of a task's ID. */
  private static final int MAX_ID_BYTES = 200;

  private static final DateTimeFormatter ID_TIME_FORMAT =
      DateTimeFormatter.ofPattern("-uuuuMMdd'T'HHmmss'Z'-", Locale.ROOT).withZone(ZoneOffset.UTC);

  private Schedules() {}

  /**
   * Returns the command that saves a schedule of tasks like {@code start}, whose ID is the
   * schedule's. The leader validates {@code timing}.
   *
   * @throws IllegalArgumentException if the ID or the labels are not allowed
   */
  public static PutSchedule buildDefinition(
      StartTask start, ScheduleTiming timing, boolean allowsOverlap) {
    String scheduleId = start.getTaskId();
    TaskSpecification task = start.getSpecification();
    checkArgument(
        Utf8.encodedLength(scheduleId) <= MAX_ID_BYTES,
        "A schedule's id must have at most %s bytes of UTF-8",
        MAX_ID_BYTES);
    checkArgument(
        !task.containsLabels(LABEL_KEY) && task.getLabelsCount() < LabelRules.MAX_LABEL_COUNT,
        "A schedule can have %s labels, and none with the key '%s', which Baton sets",
        LabelRules.MAX_LABEL_COUNT - 1,
        LABEL_KEY);
    TaskSpecification.Builder settings =
        task.toBuilder()
            .clearTraceParent()
            .clearLabels()
            .putAllLabels(new TreeMap<>(task.getLabelsMap()));
    PutSchedule.Builder definition = PutSchedule.newBuilder().setTaskDigest(start.getDigest());
    definition
        .setTask(settings.clearInput().putLabels(LABEL_KEY, scheduleId).build())
        .getScheduleBuilder()
        .setScheduleId(scheduleId)
        .setTiming(timing)
        .setAllowsOverlap(allowsOverlap)
        .setType(task.getType());
    // The task's digest stands for its input, whose notation may differ in a repeat.
    byte[] digest = Hashing.sha256().hashBytes(definition.build().toByteArray()).asBytes();
    definition.getScheduleBuilder().setDigest(ByteString.copyFrom(digest));
    definition.getTaskBuilder().setInput(task.getInput());
    return definition.build();
  }

  /**
   * Returns {@code SCHEDULE_ID-DUE_TIME-N}, with the lowest N that selects the schedule's own
   * shard. So one command starts the task and advances the schedule.
   */
  public static String deriveTaskId(String scheduleId, long dueMillis, int shardCount) {
    int shard = TaskHash.getShard(TaskHash.computeSlot(scheduleId), shardCount);
    String prefix = scheduleId + ID_TIME_FORMAT.format(Instant.ofEpochMilli(dueMillis));
    for (int number = 0; ; number++) {
      if (TaskHash.getShard(TaskHash.computeSlot(prefix + number), shardCount) == shard) {
        return prefix + number;
      }
    }
  }
}
