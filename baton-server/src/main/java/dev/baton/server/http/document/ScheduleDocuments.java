package dev.baton.server.http.document;

import dev.baton.protocol.ScheduleRecord;
import dev.baton.protocol.ScheduleSnapshot;
import dev.baton.protocol.TaskSpecification;
import java.io.IOException;

/** The fields of a schedule. */
public final class ScheduleDocuments {
  private ScheduleDocuments() {}

  public static void writeSummary(JsonOutput json, ScheduleRecord schedule) throws IOException {
    json.writeStringField("id", schedule.getScheduleId());
    json.writeStringField("type", schedule.getType());
    json.writeOptionalText("cron", schedule.getTiming().getCron());
    json.writeOptionalText("time_zone", schedule.getTiming().getTimeZone());
    json.writeOptionalText("interval", schedule.getTiming().getInterval());
    json.writeStringField("overlap", schedule.getAllowsOverlap() ? "allow" : "skip");
    json.writeOptionalTime("next_due_at", schedule.getNextDue().getTimeMillis());
    json.writeNumberField("started_count", schedule.getStartedCount());
    json.writeNumberField("skipped_count", schedule.getSkippedCount());
    json.writeOptionalText("last_task_id", schedule.getLastTaskId());
  }

  public static void writeSchedule(
      JsonOutput json, ScheduleSnapshot snapshot, boolean includePayloads) throws IOException {
    writeSummary(json, snapshot.getSchedule());
    TaskSpecification task = snapshot.getTask();
    json.writeOptionalNumber("type_version", task.getTypeVersion());
    json.writeTextMap("labels", task.getLabelsMap());
    json.writeOptionalNumber("timeout_ms", task.getTimeoutMillis());
    if (includePayloads) {
      json.writeValidatedJson("input", task.getInput());
    }
  }
}
