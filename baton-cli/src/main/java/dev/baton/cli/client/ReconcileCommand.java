package dev.baton.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.baton.cli.client.Reconciliation.HeldTask;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "reconcile",
    description = {
      "Releases the tasks that a restore or a data loss holds, by the providers' records.",
      "It saves the outcome of each recorded call, and sends every other call."
    })
final class ReconcileCommand implements Callable<Integer> {
  private static final int MAX_EXAMPLE_COUNT = 10;

  @Mixin private ClientOptions options;
  @Mixin private ReasonOption reason;
  @Mixin private ConfirmationOptions confirmation;

  @Option(
      names = "--applied",
      required = true,
      paramLabel = "FILE",
      description =
          "One JSON object on each line for every call that any provider or local step has applied"
              + " since before the backup. A call that it lacks is sent again.")
  private Path appliedFile;

  @Option(
      names = "--idle-timeout",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description = "Ends after this time without a change. Default: ${DEFAULT-VALUE}.")
  private Duration idleTimeout;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Output output = options.createOutput();
    var calls = new AppliedCalls(appliedFile);
    try (ApiClient client = options.openClient()) {
      var reconciliation = new Reconciliation(client, calls, reason.createBody());
      List<HeldTask> tasks = reconciliation.listHeldTasks();
      ObjectNode document = buildPreview(tasks, calls);
      if (!output.printsJson()) {
        printPreview(output, document);
      }
      if (confirmation.isDryRun || tasks.isEmpty()) {
        output.printDocument(document, () -> {});
        return ExitCodes.SUCCESS;
      }
      if (!confirmation.confirmAction("reconcile and release", tasks.size(), "tasks")) {
        output.printWarning("No task was changed. Add --yes to proceed.");
        return ExitCodes.FAILURE;
      }
      List<HeldTask> remainingTasks = reconciliation.reconcileTasks(idleTimeout);
      document
          .put("saved_outcome_count", reconciliation.savedOutcomeCount.get())
          .put("released_task_count", reconciliation.releasedTaskCount.get())
          .put("sent_effect_count", reconciliation.sentEffectCount.get())
          .put("not_applied_count", reconciliation.notAppliedCount.get())
          .put("holds_children", reconciliation.holdsChildren());
      ArrayNode remaining = document.putArray("remaining_tasks");
      remainingTasks.forEach(
          task -> remaining.addObject().put("task_id", task.taskId).put("reason", task.obstacle));
      output.printDocument(document, () -> printResult(output, document));
      return remainingTasks.isEmpty() ? ExitCodes.SUCCESS : ExitCodes.UNAVAILABLE;
    }
  }

  private static ObjectNode buildPreview(List<HeldTask> tasks, AppliedCalls calls) {
    Multiset<String> listedCounts = TreeMultiset.create();
    Multiset<String> recordedCounts = TreeMultiset.create();
    for (HeldTask task : tasks) {
      for (JsonNode effect : task.listedEffects) {
        String provider = effect.path("provider").asText();
        String effectKey = effect.path("effect_key").asText();
        String stepName = effect.path("step_name").asText();
        listedCounts.add(provider);
        if (calls.listOwnCalls(task.taskId).stream()
            .anyMatch(call -> call.matchesStep(effectKey, stepName, task.taskId.contains(".")))) {
          recordedCounts.add(provider);
        }
      }
    }
    ObjectNode preview =
        ApiClient.createObject()
            .put("task_count", tasks.size())
            .put("record_count", calls.getTotalCount())
            .put("other_record_count", calls.getTotalCount() - calls.countLoadedCalls());
    tasks.stream()
        .flatMap(task -> task.listedEffects.stream())
        .filter(effect -> effect.has("unresolved_at"))
        .map(effect -> Instant.parse(effect.path("unresolved_at").asText()))
        .min(Comparator.naturalOrder())
        .ifPresent(time -> preview.put("oldest_listed_at", time.toString()));
    ArrayNode providers = preview.putArray("providers");
    listedCounts.forEachEntry(
        (provider, count) ->
            providers
                .addObject()
                .put("provider", provider)
                .put("listed", count)
                .put("recorded", recordedCounts.count(provider))
                .put("to_send", count - recordedCounts.count(provider)));
    return preview;
  }

  private static void printPreview(Output output, JsonNode preview) {
    output.printLine(
        "%s tasks are held or have held effects. The file has %s records, of which %s belong to other tasks."
            .formatted(
                preview.path("task_count"),
                preview.path("record_count"),
                preview.path("other_record_count")));
    if (preview.has("oldest_listed_at")) {
      output.printLine(
          "The oldest listing is of %s. The records must begin before that, and before the backup."
              .formatted(preview.path("oldest_listed_at").asText()));
    }
    output.printSection(
        preview.path("providers"), List.of("provider", "listed", "recorded", "to_send"));
    for (JsonNode provider : preview.path("providers")) {
      if (provider.path("recorded").asInt() == 0) {
        output.printWarning(
            "The file has no listed effect of provider=%s. Check that it includes that provider's records."
                .formatted(provider.path("provider").asText()));
      }
    }
  }

  private static void printResult(Output output, JsonNode result) {
    JsonNode remaining = result.path("remaining_tasks");
    output.printLine(
        "Saved %s recorded outcomes, released %s tasks, sent %s effects, and saved %s overdue ones as not_applied. %d tasks remain."
            .formatted(
                result.path("saved_outcome_count"),
                result.path("released_task_count"),
                result.path("sent_effect_count"),
                result.path("not_applied_count"),
                remaining.size()));
    ArrayNode examples = ApiClient.createObject().arrayNode();
    remaining.valueStream().limit(MAX_EXAMPLE_COUNT).forEach(examples::add);
    output.printSection(examples, List.of("task_id", "reason"));
    if (result.path("holds_children").asBoolean()) {
      output.printWarning(
          "Some records do not name their task or its parent, so any child that a released task starts later is held."
              + " If your tasks start children, repeat this command until they have finished.");
    }
  }
}
