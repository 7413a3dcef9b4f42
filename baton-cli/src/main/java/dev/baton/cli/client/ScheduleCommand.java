package dev.baton.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code baton schedule}. */
@Command(
    name = "schedule",
    addMethodSubcommands = false,
    description = "Starts tasks at regular times.")
public final class ScheduleCommand {
  private static final String PATH = "/v1/schedules/{id}";
  private static final List<String> LIST_COLUMNS =
      List.of(
          "id",
          "type",
          "cron",
          "time_zone",
          "interval",
          "overlap",
          "next_due_at",
          "started_count",
          "skipped_count");
  private static final List<String> FIELDS =
      ImmutableList.<String>builder()
          .addAll(LIST_COLUMNS)
          .add("last_task_id", "type_version", "labels", "timeout_ms")
          .build();

  @Command(name = "put", aliases = "create", description = "Creates or replaces a schedule.")
  void putSchedule(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ID") String id,
      @Mixin StartOptions task,
      @Option(
              names = "--cron",
              paramLabel = "EXPRESSION",
              description = "Five fields, such as '30 2 * * MON-FRI'.")
          @Nullable String cron,
      @Option(
              names = "--time-zone",
              paramLabel = "NAME",
              description = "Of --cron, such as Europe/Lisbon. Default: UTC.")
          @Nullable String timeZone,
      @Option(
              names = "--interval",
              paramLabel = "DURATION",
              description = "Instead of --cron, such as 5m.")
          @Nullable String interval,
      @Option(
              names = "--overlap",
              paramLabel = "skip|allow",
              description =
                  "For a due time at which the previous task has not finished. Default: skip.")
          @Nullable String overlap)
      throws IOException, InterruptedException {
    ObjectNode body =
        task.createBody()
            .put("cron", cron)
            .put("time_zone", timeZone)
            .put("interval", interval)
            .put("overlap", overlap);
    options.submitChange("PUT", ApiPath.of(PATH, id), body, "Saved schedule " + id);
  }

  @Command(
      name = "status",
      aliases = "get",
      description = "Shows a schedule and its next due time.")
  void showSchedule(@Mixin ClientOptions options, @Parameters(paramLabel = "ID") String id)
      throws InterruptedException {
    Output output = options.createOutput();
    try (ApiClient client = options.openClient()) {
      JsonNode schedule =
          client.getJson(ApiPath.of(PATH, id).withQuery("include_payloads", output.printsJson()));
      output.printDocument(schedule, () -> output.printFields(schedule, FIELDS));
    }
  }

  @Command(name = "list", description = "Lists the schedules.")
  int listSchedules(
      @Mixin ClientOptions options,
      @Option(
              names = "--limit",
              paramLabel = "COUNT",
              defaultValue = "1000",
              description = "Default: ${DEFAULT-VALUE}.")
          int limit)
      throws InterruptedException {
    try (ApiClient client = options.openClient()) {
      JsonNode listing = client.getListing(ApiPath.of("/v1/schedules"), "schedules", limit);
      return options.createOutput().printListing(listing, "schedules", LIST_COLUMNS);
    }
  }

  @Command(
      name = "delete",
      description = "Deletes a schedule. The tasks that it has started continue.")
  void deleteSchedule(@Mixin ClientOptions options, @Parameters(paramLabel = "ID") String id)
      throws InterruptedException {
    options.submitChange(
        "DELETE", ApiPath.of(PATH, id), ApiClient.createObject(), "Deleted schedule " + id);
  }
}
