package dev.baton.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code baton task}. */
@Command(
    name = "task",
    addMethodSubcommands = false,
    description = "Starts, inspects and controls tasks.")
public final class TaskCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final List<String> STATUS_FIELDS =
      List.of(
          "id",
          "type",
          "type_version",
          "state",
          "reason",
          "cancel_requested",
          "timed_out",
          "held",
          "parent_task_id",
          "labels",
          "owner_region",
          "owner_epoch",
          "started_at",
          "finished_at",
          "run",
          "previous_run_id",
          "result");
  private static final List<String> STEP_COLUMNS =
      List.of(
          "name",
          "kind",
          "state",
          "result/outcome",
          "result/status_code",
          "provider",
          "effect_key",
          "child_task_id",
          "reason",
          "discarded");
  private static final List<String> LIST_COLUMNS =
      List.of("id", "type", "type_version", "state", "owner_region", "started_at", "labels");

  @Command(name = "start", description = "Starts a task. Repeating it with the same ID is safe.")
  int startTask(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ID") String id,
      @Mixin StartOptions task,
      @Option(names = "--wait", description = "Then acts as 'baton task wait'.") boolean waits)
      throws IOException, InterruptedException {
    JsonNode body = task.createBody();
    try (ApiClient client = options.openClient()) {
      JsonNode reply = client.sendJson("PUT", ApiPath.of("/v1/tasks/{id}", id), body);
      if (reply.path("labels_saved").equals(BooleanNode.FALSE)) {
        options
            .createOutput()
            .printWarning("--label was not saved: task " + id + " was started with other labels.");
      }
      if (waits) {
        return waitForTask(options, id);
      }
      options.createOutput().printConfirmation(reply, "Saved task " + id);
      return ExitCodes.SUCCESS;
    }
  }

  @Command(name = "status", aliases = "get", description = "Shows a task and its steps.")
  void showStatus(@Mixin ClientOptions options, @Parameters(paramLabel = "ID") String id)
      throws InterruptedException {
    try (ApiClient client = options.openClient()) {
      printStatus(options.createOutput(), client, id);
    }
  }

  @Command(
      name = "wait",
      description =
          "Waits until a task finishes, is suspended or fails to compensate. Exits 0 if it completed.")
  int waitForTask(@Mixin ClientOptions options, @Parameters(paramLabel = "ID") String id)
      throws InterruptedException {
    try (ApiClient client = options.openClient()) {
      client.awaitStop(ApiPath.of("/v1/tasks/{id}", id));
      return printStatus(options.createOutput(), client, id).equals("completed")
          ? ExitCodes.SUCCESS
          : ExitCodes.FAILURE;
    }
  }

  @Command(name = "list", description = "Lists the tasks that match every filter.")
  int listTasks(
      @Mixin ClientOptions options,
      @Mixin TaskFilterOptions filter,
      @Option(
              names = "--limit",
              paramLabel = "COUNT",
              defaultValue = "1000",
              description = "Default: ${DEFAULT-VALUE}.")
          int limit)
      throws InterruptedException {

    try (ApiClient client = options.openClient()) {
      JsonNode listing = client.getListing(filter.createListingPath(), "tasks", limit);
      return options.createOutput().printListing(listing, "tasks", LIST_COLUMNS);
    }
  }

  @Command(name = "events", description = "Prints a task's history, one event on each line.")
  void printEvents(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ID") String id,
      @Option(names = "--follow", description = "Continues until the task's current run ends.")
          boolean follows)
      throws InterruptedException {
    Output output = options.createOutput();
    String runId = id;
    Integer lastEventId = null;
    try (ApiClient client = options.openClient()) {
      int runNumber = follows ? getSummary(client, id).path("run").asInt(1) : 0;
      while (true) {
        ApiPath path = ApiPath.of("/v1/tasks/{id}/events", runId);
        Optional<Iterable<JsonNode>> events =
            client.getEvents(path.withQuery("after_sequence", lastEventId));
        String currentRunId = follows ? findRunId(client, runId, runNumber) : runId;
        if (!currentRunId.equals(runId)) {
          runId = currentRunId; // The events may be those of a later run.
          continue;
        }
        for (JsonNode event : events.orElse(List.of())) {
          output.printDocument(event, () -> output.printEvent(event));
          lastEventId = event.path("sequence").asInt();
        }
        if (!follows || events.isEmpty()) {
          return;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Returns {@code id}, or the ID of its earlier run if the task is past {@code runNumber}. */
  private static String findRunId(ApiClient client, String id, int runNumber)
      throws InterruptedException {
    JsonNode summary = getSummary(client, id);
    return summary.path("run").asInt(1) > runNumber
        ? findRunId(client, summary.path("previous_run_id").asText(), runNumber)
        : id;
  }

  private static JsonNode getSummary(ApiClient client, String id) throws InterruptedException {
    return client.getJson(ApiPath.of("/v1/tasks/{id}", id).withQuery("include_payloads", false));
  }

  @Command(name = "signal", description = "Sends a signal, which is kept until the task awaits it.")
  void signalTask(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ID") String id,
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--value",
              paramLabel = "JSON",
              defaultValue = "null",
              description = Arguments.JSON_SYNTAX)
          String value,
      @Option(
              names = "--signal-id",
              paramLabel = "ID",
              description = "Distinguishes signals of one name.")
          @Nullable String signalId)
      throws IOException, InterruptedException {
    ApiPath path =
        signalId == null
            ? ApiPath.of("/v1/tasks/{id}/signals/{name}", id, name)
            : ApiPath.of("/v1/tasks/{id}/signals/{name}/{signal_id}", id, name, signalId);
    options.submitChange("PUT", path, Arguments.readJson("--value", value), "Saved signal " + name);
  }

  @Command(
      name = "update",
      description =
          "Sends an update, and prints the task's answer. Exits 6 if it is still pending.")
  int updateTask(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ID") String id,
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--value",
              paramLabel = "JSON",
              defaultValue = "null",
              description = Arguments.JSON_SYNTAX)
          String value,
      @Option(
              names = "--update-id",
              paramLabel = "ID",
              required = true,
              description = "A repeat with the same ID gets the same answer.")
          String updateId,
      @Option(
              names = "--wait",
              paramLabel = "DURATION",
              defaultValue = "30s",
              description = "How long to wait for the answer. Default: ${DEFAULT-VALUE}.")
          Duration timeout)
      throws IOException, InterruptedException {
    ApiPath path = ApiPath.of("/v1/tasks/{id}/updates/{name}/{update_id}", id, name, updateId);
    JsonNode body = Arguments.readJson("--value", value);
    try (ApiClient client = options.openClient()) {
      JsonNode reply = client.sendUpdate(path, body, timeout);
      boolean isPending = reply.path("state").asText().equals("pending");
      options
          .createOutput()
          .printConfirmation(
              reply,
              isPending
                  ? "The update is saved and pending. Repeat the command to get its answer."
                  : reply.path("result").toString());
      return isPending ? ExitCodes.UNAVAILABLE : ExitCodes.SUCCESS;
    }
  }

  @Command(name = "cancel", description = "Cancels a task, which then runs its compensations.")
  void cancelTask(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ID") String id,
      @Option(names = "--reason", paramLabel = "TEXT", description = "Why. It is journaled.")
          @Nullable String reason)
      throws InterruptedException {
    submitAction(options, id, "cancel", ApiClient.createObject().put("reason", reason));
  }

  @Command(name = "retry", description = "Resumes a suspended task, or a failed compensation.")
  void retryTask(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ID") String id,
      @Mixin ReasonOption reason,
      @Option(
              names = "--type-version",
              paramLabel = "NUMBER",
              description = "Moves the task to this version of its code.")
          @Nullable Integer typeVersion)
      throws InterruptedException {
    submitAction(options, id, "retry", reason.createBody().put("type_version", typeVersion));
  }

  @Command(name = "terminate", description = "Fails a task without running its compensations.")
  void terminateTask(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ID") String id,
      @Mixin ReasonOption reason)
      throws InterruptedException {
    submitAction(options, id, "terminate", reason.createBody());
  }

  @Command(
      name = "release",
      description = "Lets a task that has survived a data loss send its further effects.")
  void releaseTask(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ID") String id,
      @Mixin ReasonOption reason)
      throws InterruptedException {
    submitAction(options, id, "release", reason.createBody());
  }

  @Command(name = "release-all", description = "Releases every held task that matches the filter.")
  int releaseTasks(@Mixin BulkOptions options) throws InterruptedException {
    return new BulkAction(options, "release", /* toTypeVersion= */ null).runAction();
  }

  @Command(name = "retry-all", description = "Retries every task that matches the filter.")
  int retryTasks(
      @Mixin BulkOptions options,
      @Option(
              names = "--to-type-version",
              paramLabel = "NUMBER",
              description = "Moves the tasks to this version of their code.")
          @Nullable Integer toTypeVersion)
      throws InterruptedException {
    return new BulkAction(options, "retry", toTypeVersion).runAction();
  }

  @Command(name = "cancel-all", description = "Cancels every task that matches the filter.")
  int cancelTasks(@Mixin BulkOptions options) throws InterruptedException {
    return new BulkAction(options, "cancel", /* toTypeVersion= */ null).runAction();
  }

  @Command(name = "terminate-all", description = "Terminates every task that matches the filter.")
  int terminateTasks(@Mixin BulkOptions options) throws InterruptedException {
    return new BulkAction(options, "terminate", /* toTypeVersion= */ null).runAction();
  }

  @Command(
      name = "reset",
      description =
          "Resumes a suspended task at an earlier step, unless that would repeat an effect.")
  void resetTask(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ID") String id,
      @Mixin ResetOptions reset)
      throws InterruptedException {
    submitAction(options, id, "reset", reset.createBody());
  }

  @Command(
      name = "skip-compensation",
      description = "States that a step whose compensation has failed was reversed by hand.")
  void skipCompensation(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ID") String id,
      @Parameters(paramLabel = "STEP", description = "The step that the compensation reverses.")
          String stepName,
      @Mixin ReasonOption reason)
      throws InterruptedException {
    options.submitChange(
        "POST",
        ApiPath.of("/v1/tasks/{id}/compensations/{step_name}/skip", id, stepName),
        reason.createBody(),
        "Skipped the compensation of step " + stepName + " in task " + id);
  }

  @Command(
      name = "delete-payloads",
      description = "Deletes a finished task's history. Its ID stays remembered.")
  void deletePayloads(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ID") String id,
      @Mixin ReasonOption reason)
      throws InterruptedException {
    options.submitChange(
        "POST",
        ApiPath.of("/v1/tasks/{id}/delete-payloads", id),
        reason.createBody(),
        "Deleted the payloads of task " + id);
  }

  @Command(name = "export", description = "Saves a task's history for replay in the test kit.")
  void exportHistory(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ID") String id,
      @Option(names = "--output", required = true, paramLabel = "FILE") Path outputFile)
      throws IOException, InterruptedException {
    try (ApiClient client = options.openClient()) {
      Files.write(outputFile, client.getBytes(ApiPath.of("/v1/tasks/{id}/history", id)));
    }
  }

  private static void submitAction(ClientOptions options, String id, String action, JsonNode body)
      throws InterruptedException {
    options.submitChange(
        "POST",
        ApiPath.of("/v1/tasks/{id}/{action}", id, action),
        body,
        "Saved the request to %s task %s".formatted(action, id));
  }

  /** Returns the task's state. The text format shows no payload but a completed task's result. */
  @CanIgnoreReturnValue
  private static String printStatus(Output output, ApiClient client, String id)
      throws InterruptedException {
    ApiPath path = ApiPath.of("/v1/tasks/{id}", id);
    JsonNode firstReply = client.getJson(path.withQuery("include_payloads", output.printsJson()));
    String state = firstReply.path("state").asText();
    JsonNode status =
        !output.printsJson() && state.equals("completed") ? client.getJson(path) : firstReply;
    output.printDocument(
        status,
        () -> {
          output.printFields(
              status,
              STATUS_FIELDS.stream()
                  .filter(name -> !(name.equals("cancel_requested") && status.has("timed_out")))
                  .toList());
          output.printSection(status.path("steps"), STEP_COLUMNS);
        });
    return state;
  }
}
