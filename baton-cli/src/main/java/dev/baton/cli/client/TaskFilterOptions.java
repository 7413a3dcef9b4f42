package dev.baton.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select tasks. */
final class TaskFilterOptions {
  @Option(names = "--state", paramLabel = "STATE", description = "Such as running or suspended.")
  private @Nullable String state;

  @Option(names = "--type", paramLabel = "NAME", description = "A task type.")
  private @Nullable String type;

  @Option(names = "--type-version", paramLabel = "NUMBER", description = "A version of --type.")
  private @Nullable Integer typeVersion;

  @Option(names = "--label", paramLabel = "KEY=VALUE", description = "A label. Repeatable.")
  private List<String> labels = new ArrayList<>();

  @Option(
      names = "--started-from",
      paramLabel = "TIME",
      description = "At or after this time, such as 2027-01-08T10:00:00Z.")
  private @Nullable String startedFrom;

  @Option(names = "--started-before", paramLabel = "TIME", description = "Before this time.")
  private @Nullable String startedBefore;

  @Option(names = "--held", description = "Held after a data loss.")
  private @Nullable Boolean isHeld;

  @Option(
      names = "--without-worker",
      description = "Ready to run, but no worker offers the version.")
  private @Nullable Boolean isWithoutWorker;

  ApiPath createListingPath() {
    ApiPath path = ApiPath.of("/v1/tasks");
    for (Map.Entry<String, JsonNode> field : createScalarFields().properties()) {
      path = path.withQuery(field.getKey(), field.getValue().asText());
    }
    for (String label : labels) {
      path = path.withQuery("label", label);
    }
    return path;
  }

  /** Returns the {@code filter} of a bulk action. The server refuses an empty value. */
  ObjectNode createFilter() {
    ObjectNode filter = createScalarFields();
    for (String label : labels) {
      List<String> parts = Splitter.on('=').limit(2).splitToList(label);
      ObjectNode labelValues = filter.withObjectProperty("labels");
      checkArgument(
          parts.size() == 2 && !labelValues.has(parts.getFirst()),
          "--label=%s must be KEY=VALUE, with each key given once",
          label);
      labelValues.put(parts.getFirst(), parts.getLast());
    }
    return filter;
  }

  private ObjectNode createScalarFields() {
    return ApiClient.createObject()
        .put("state", state)
        .put("type", type)
        .put("type_version", typeVersion)
        .put("started_from", startedFrom)
        .put("started_before", startedBefore)
        .put("held", isHeld)
        .put("without_worker", isWithoutWorker)
        .removeNulls();
  }
}
