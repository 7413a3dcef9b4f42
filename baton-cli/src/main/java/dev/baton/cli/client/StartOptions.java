package dev.baton.cli.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.baton.protocol.plan.Plan;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a new task. */
final class StartOptions {
  @Option(
      names = "--type",
      paramLabel = "NAME",
      defaultValue = Plan.TASK_TYPE,
      description = "The task type. Default: ${DEFAULT-VALUE}.")
  private String type;

  @Option(
      names = "--type-version",
      paramLabel = "NUMBER",
      description = "Default: the highest version that a worker offers.")
  private @Nullable Integer typeVersion;

  @Option(names = "--input", paramLabel = "JSON", description = Arguments.JSON_SYNTAX)
  private String input = "null";

  @Option(names = "--label", paramLabel = "KEY=VALUE", description = "A label. Repeatable.")
  private Map<String, String> labels = new LinkedHashMap<>();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Compensates and fails the task after this time, such as 40m.")
  private @Nullable String timeout;

  ObjectNode createBody() throws IOException {
    ObjectNode body = ApiClient.createObject();
    body.put("type", type).put("type_version", typeVersion).put("timeout", timeout);
    labels.forEach(body.putObject("labels")::put);
    return body.set("input", Arguments.readJson("--input", input));
  }
}
