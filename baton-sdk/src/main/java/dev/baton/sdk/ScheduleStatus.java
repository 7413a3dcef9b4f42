package dev.baton.sdk;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A saved schedule. It has either {@code cron} and {@code timeZone}, or {@code interval}. */
public record ScheduleStatus(
    String id,
    String type,
    @Nullable String cron,
    @JsonProperty("time_zone") @Nullable String timeZone,
    @Nullable String interval,
    String overlap,
    @JsonProperty("next_due_at") Instant nextDueAt,
    @JsonProperty("started_count") long startedCount,
    @JsonProperty("skipped_count") long skippedCount,
    @JsonProperty("last_task_id") @Nullable String lastTaskId) {}
