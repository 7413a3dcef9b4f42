package dev.baton.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.baton.server.http.endpoint.EffectEndpoints;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** One run of {@code baton effect resend}. Of several effects, it resends only previewed ones. */
record ResendAction(ApiClient client, Output output, ObjectNode request) {
  private static final int MAX_EXAMPLE_COUNT = 10;
  private static final List<String> GROUP_COLUMNS =
      List.of("count", "provider", "step_name", "reason", "attempt_count");
  private static final List<String> EXAMPLE_COLUMNS =
      List.of("effect_key", "task_id", "step_name", "unresolved_at", "in_flight_until");
  private static final List<String> REFUSAL_COLUMNS = List.of("effect_key", "code", "detail");

  /** Returns the exit code. */
  int runAction(List<String> effectKeys, ConfirmationOptions confirmation)
      throws InterruptedException {
    ObjectNode document = ApiClient.createObject();
    ArrayNode results = document.putArray("results");
    try {
      List<String> selectedKeys = effectKeys;
      if (effectKeys.size() > 1 || confirmation.isDryRun) {
        ArrayNode effects = readPreview(effectKeys, document);
        selectedKeys = effects.findValuesAsText("effect_key");
        if (confirmation.isDryRun) {
          return EffectCommand.computeExitCode(results);
        }
        if (!selectedKeys.isEmpty()
            && !confirmation.confirmAction("resend", selectedKeys.size(), "effects")) {
          output.printWarning("No effect was resent. Add --yes to proceed.");
          return ExitCodes.FAILURE;
        }
      }
      submitKeys(selectedKeys, /* isDryRun= */ false, results::add);
      return EffectCommand.computeExitCode(results);
    } finally {
      // Earlier batches are saved even if a later one fails.
      output.printDocument(document, () -> printResults(results));
    }
  }

  /** Returns the unresolved effects, and adds the other keys to the results of {@code document}. */
  private ArrayNode readPreview(List<String> effectKeys, ObjectNode document)
      throws InterruptedException {
    ArrayNode effects = document.putArray("effects");
    submitKeys(
        effectKeys.stream().distinct().toList(),
        /* isDryRun= */ true,
        result -> {
          if (result.has("effect")) {
            effects.add(result.get("effect"));
          } else {
            document.withArrayProperty("results").add(result);
          }
        });
    if (!output.printsJson()) {
      printPreview(effects);
    }
    return effects;
  }

  private void submitKeys(
      List<String> effectKeys, boolean isDryRun, Consumer<JsonNode> resultConsumer)
      throws InterruptedException {
    for (List<String> batch : Lists.partition(effectKeys, EffectEndpoints.MAX_BULK_EFFECT_COUNT)) {
      ObjectNode body = request.deepCopy().put("dry_run", isDryRun);
      batch.forEach(body.putArray("effect_keys")::add);
      client
          .sendJson("POST", ApiPath.of("/v1/effects/resends"), body)
          .path("results")
          .forEach(resultConsumer);
    }
  }

  private void printPreview(ArrayNode effects) {
    Multiset<ObjectNode> groups = HashMultiset.create();
    effects.forEach(effect -> groups.add(effect.<ObjectNode>deepCopy().retain(GROUP_COLUMNS)));
    ArrayNode counts = effects.arrayNode();
    Multisets.copyHighestCountFirst(groups)
        .forEachEntry((group, count) -> counts.add(group.deepCopy().put("count", count)));
    output.printLine("%d effects to resend".formatted(effects.size()));
    output.printSection(counts, GROUP_COLUMNS);
    printExamples(effects.valueStream().toList(), EXAMPLE_COLUMNS);
    List<String> deadlines = effects.findValuesAsText("in_flight_until");
    if (!deadlines.isEmpty()) {
      output.printLine(
          "%d can still arrive, until %s at the latest."
              .formatted(deadlines.size(), Collections.max(deadlines)));
    }
  }

  private void printResults(ArrayNode results) {
    List<JsonNode> refusals = results.valueStream().filter(result -> result.has("code")).toList();
    long repeatedCount =
        results.valueStream().filter(result -> result.path("repeated").asBoolean()).count();
    printExamples(refusals, REFUSAL_COLUMNS);
    if (results.size() > refusals.size()) {
      output.printLine(
          "Saved the request to resend %d effects."
              .formatted(results.size() - refusals.size() - repeatedCount));
    }
    if (repeatedCount > 0) {
      output.printLine(
          "%d had been resent before. To resend one again, pass its attempt_count as --attempt."
              .formatted(repeatedCount));
    }
  }

  private void printExamples(List<JsonNode> rows, List<String> columns) {
    ArrayNode examples = request.arrayNode();
    rows.stream().limit(MAX_EXAMPLE_COUNT).forEach(examples::add);
    output.printSection(examples, columns);
    if (rows.size() > examples.size()) {
      output.printLine("and %d more".formatted(rows.size() - examples.size()));
    }
  }
}
