package dev.baton.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.baton.protocol.TaskHash;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The tasks that a bulk action would change. Of most it retains only the ID. */
final class BulkPreview {
  private static final int PAGE_SIZE = 2_000;
  private static final int MAX_EXAMPLE_COUNT = 10;
  private static final List<String> GROUP_COLUMNS =
      List.of("count", "type", "type_version", "state");
  private static final List<String> EXAMPLE_COLUMNS =
      List.of("id", "type", "type_version", "state", "started_at", "labels");

  private final List<String> taskIds = new ArrayList<>();
  private final Multiset<ObjectNode> groups = HashMultiset.create();
  private final ObjectNode document = ApiClient.createObject();
  private final ArrayNode examples = document.putArray("examples");
  private final ArrayNode unreachableShards = document.putArray("unreachable_shards");

  private BulkPreview() {}

  static BulkPreview readPreview(ApiClient client, ApiPath path, ObjectNode request)
      throws InterruptedException {
    var preview = new BulkPreview();
    ObjectNode body = request.deepCopy().put("dry_run", true).put("page_size", PAGE_SIZE);
    do {
      JsonNode page = client.sendJson("POST", path, body);
      page.path("tasks").forEach(preview::addTask);
      page.path("unreachable_shards").forEach(preview.unreachableShards::add);
      body.put("page_token", page.path("next_page_token").textValue());
    } while (body.hasNonNull("page_token"));
    return preview;
  }

  /**
   * Returns the IDs in slot order. A change of version restarts the executions of the task's
   * ownership group, and in this order few batches concern each group.
   */
  List<String> listTaskIds() {
    return taskIds.stream()
        .sorted(Comparator.comparing(TaskHash::computeSlot, Integer::compareUnsigned))
        .toList();
  }

  ArrayNode getUnreachableShards() {
    return unreachableShards;
  }

  ObjectNode createDocument() {
    ObjectNode copy = document.deepCopy().put("matched_count", taskIds.size());
    ArrayNode counts = copy.putArray("groups");
    Multisets.copyHighestCountFirst(groups)
        .forEachEntry((group, count) -> counts.add(group.deepCopy().put("count", count)));
    return copy;
  }

  void printText(Output output, String action) {
    output.printLine("%d tasks to %s".formatted(taskIds.size(), action));
    output.printSection(createDocument().path("groups"), GROUP_COLUMNS);
    output.printSection(examples, EXAMPLE_COLUMNS);
    if (taskIds.size() > examples.size()) {
      output.printLine("and %d more".formatted(taskIds.size() - examples.size()));
    }
  }

  private void addTask(JsonNode task) {
    taskIds.add(task.path("id").asText());
    groups.add(task.<ObjectNode>deepCopy().retain(GROUP_COLUMNS));
    if (examples.size() < MAX_EXAMPLE_COUNT) {
      examples.add(task);
    }
  }
}
