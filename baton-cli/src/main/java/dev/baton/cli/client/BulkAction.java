package dev.baton.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.baton.server.http.endpoint.BulkTaskEndpoints;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One run of a bulk command. It changes only tasks that its preview has counted. */
final class BulkAction {
  /** The later passes repeat the unconfirmed commands, and outlast an election. */
  private static final int MAX_PASS_COUNT = 5;

  private static final Duration PASS_DELAY = Duration.ofSeconds(1);

  private final BulkOptions options;
  private final String action;
  private final ApiPath path;
  private final ObjectNode request;
  private final Output output;
  private int changedCount;
  private int skippedCount;
  private String lastFailure = "";
  private String lastSkipDetail = "";

  BulkAction(BulkOptions options, String action, @Nullable Integer toTypeVersion) {
    checkArgument(
        options.maxTasksPerSecond > 0,
        "--max-per-second=%s must be positive",
        options.maxTasksPerSecond);
    this.options = options;
    this.action = action;
    path = ApiPath.of("/v1/bulk/{action}", action);
    request = options.reason.createBody().put("to_type_version", toTypeVersion).removeNulls();
    ObjectNode filter = options.filter.createFilter();
    request.set("filter", action.equals("release") ? filter.put("held", true) : filter);
    output = options.client.createOutput();
  }

  /** Returns the exit code. */
  int runAction() throws InterruptedException {
    try (ApiClient client = options.client.openClient()) {
      BulkPreview preview = BulkPreview.readPreview(client, path, request);
      List<String> taskIds = preview.listTaskIds();
      ObjectNode document = preview.createDocument();
      if (!output.printsJson()) {
        preview.printText(output, action);
      }
      int exitCode = ExitCodes.SUCCESS;
      if (options.confirmation.isDryRun || taskIds.isEmpty()) {
        output.printDocument(document, () -> {});
      } else if (!options.confirmation.confirmAction(action, taskIds.size(), "tasks")) {
        output.printDocument(document, () -> {});
        output.printWarning("No task was changed. Add --yes to proceed.");
        return ExitCodes.FAILURE;
      } else {
        exitCode = reportResult(document, changeTasks(client, taskIds));
      }
      if (!preview.getUnreachableShards().isEmpty()) {
        output.printWarning(
            "No answer from shards %s. Repeat the command for their tasks."
                .formatted(preview.getUnreachableShards()));
        return ExitCodes.UNAVAILABLE;
      }
      return exitCode;
    }
  }

  /** Returns the number of tasks whose command was not confirmed. */
  private int changeTasks(ApiClient client, List<String> taskIds) throws InterruptedException {
    int batchSize = Math.min(BulkTaskEndpoints.MAX_TASK_COUNT, options.maxTasksPerSecond);
    long nextBatchAtNanos = System.nanoTime();
    List<String> remainingIds = taskIds;
    for (int pass = 0; pass < MAX_PASS_COUNT && !remainingIds.isEmpty(); pass++) {
      List<String> unconfirmedIds = new ArrayList<>();
      for (List<String> batch : Lists.partition(remainingIds, batchSize)) {
        TimeUnit.NANOSECONDS.sleep(nextBatchAtNanos - System.nanoTime());
        nextBatchAtNanos =
            System.nanoTime() + TimeUnit.SECONDS.toNanos(batch.size()) / options.maxTasksPerSecond;
        unconfirmedIds.addAll(submitBatch(client, batch));
        output.printWarning(
            "%d of %d tasks".formatted(changedCount + skippedCount, taskIds.size()));
      }
      remainingIds = unconfirmedIds;
      nextBatchAtNanos += PASS_DELAY.toNanos();
    }
    return remainingIds.size();
  }

  /** Returns the IDs of the tasks whose command was not confirmed. */
  private List<String> submitBatch(ApiClient client, List<String> taskIds)
      throws InterruptedException {
    ObjectNode body = request.deepCopy().put("dry_run", false);
    taskIds.forEach(body.putArray("task_ids")::add);
    List<String> unconfirmedIds = new ArrayList<>();
    for (JsonNode result : client.sendJson("POST", path, body).path("results")) {
      switch (result.path("result").asText()) {
        case "changed" -> changedCount++;
        case "skipped" -> {
          skippedCount++;
          lastSkipDetail = result.path("detail").asText();
        }
        default -> {
          unconfirmedIds.add(result.path("id").asText());
          lastFailure = result.path("code").asText() + ": " + result.path("detail").asText();
        }
      }
    }
    return unconfirmedIds;
  }

  private int reportResult(ObjectNode document, int unconfirmedCount) {
    output.printConfirmation(
        document
            .put("changed_count", changedCount)
            .put("skipped_count", skippedCount)
            .put("unconfirmed_count", unconfirmedCount),
        "Saved the request to %s %d tasks. Skipped %d that had changed since the preview."
            .formatted(action, changedCount, skippedCount));
    if (skippedCount > 0) {
      output.printWarning("The last task that was skipped: " + lastSkipDetail);
    }
    if (unconfirmedCount == 0) {
      return ExitCodes.SUCCESS;
    }
    output.printWarning(
        "%d tasks are unconfirmed (%s). Repeat the command."
            .formatted(unconfirmedCount, lastFailure));
    return ExitCodes.UNAVAILABLE;
  }
}
