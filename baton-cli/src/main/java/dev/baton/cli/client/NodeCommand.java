package dev.baton.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Submits a membership change and prints its progress. The cluster completes it by itself. */
abstract class NodeCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Mixin private ClientOptions options;
  @Mixin private ReasonOption reason;

  @Parameters(paramLabel = "NAME", description = "The server's name.")
  String nodeName;

  @Option(
      names = "--no-wait",
      description = "Exits once the change is saved, before replicas have moved.")
  private boolean skipsWait;

  abstract JsonNode submitChange(ApiClient client, ObjectNode body) throws InterruptedException;

  /** {@code node} is the server's entry in {@code cluster}. */
  abstract boolean isComplete(JsonNode cluster, JsonNode node);

  @Override
  public final Integer call() throws InterruptedException {
    Output output = options.createOutput();
    try (ApiClient client = options.openClient()) {
      JsonNode reply = submitChange(client, reason.createBody());
      output.printConfirmation(
          reply, "The change is saved, and continues if this command is interrupted.");
      if (!skipsWait) {
        waitForCompletion(client, output, reply.path("membership_version").asLong());
      }
    }
    return ExitCodes.SUCCESS;
  }

  private void waitForCompletion(ApiClient client, Output output, long version)
      throws InterruptedException {
    JsonNode lastProgress = null;
    while (true) {
      JsonNode cluster = client.getJson(ApiPath.of("/v1/cluster"));
      if (cluster.path("membership_version").asLong() >= version) {
        ObjectNode progress = describeProgress(cluster);
        if (!progress.equals(lastProgress)) {
          output.printConfirmation(progress, formatProgress(progress));
        }
        if (progress.path("complete").asBoolean()) {
          return;
        }
        lastProgress = progress;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private ObjectNode describeProgress(JsonNode cluster) {
    JsonNode node =
        cluster
            .path("nodes")
            .valueStream()
            .filter(candidate -> candidate.path("name").asText().equals(nodeName))
            .findFirst()
            .orElse(MissingNode.getInstance());
    return ApiClient.createObject()
        .put("name", nodeName)
        .put("state", node.path("state").asText("removed"))
        .put("reachable", node.path("reachable").asBoolean())
        .put("replica_count", node.path("replica_count").asInt())
        .put("cluster_move_count", cluster.path("moves").size())
        .put("complete", isComplete(cluster, node));
  }

  private static String formatProgress(JsonNode progress) {
    return progress
        .propertyStream()
        .map(field -> field.getKey() + "=" + field.getValue().asText())
        .collect(Collectors.joining(" "));
  }

  @Command(
      name = "add-node",
      description = "Adds a server, or ends its drain, and moves replicas to it.")
  static final class Add extends NodeCommand {
    @Option(names = "--region", required = true, paramLabel = "NAME")
    private String region;

    @Option(
        names = "--address",
        required = true,
        paramLabel = "HOST:PORT",
        description = "The address of its HTTP API.")
    private String address;

    @Option(
        names = "--new-region",
        description =
            "Allows a region that the cluster does not have. It gets replicas when the last server of another region is drained or removed.")
    private boolean allowsNewRegion;

    @Override
    JsonNode submitChange(ApiClient client, ObjectNode body) throws InterruptedException {
      ApiPath path =
          ApiPath.of("/v1/cluster/nodes/{name}", nodeName).withQuery("new_region", allowsNewRegion);
      return client.sendJson("PUT", path, body.put("region", region).put("address", address));
    }

    @Override
    boolean isComplete(JsonNode cluster, JsonNode node) {
      checkArgument(
          !node.has("configured_region"),
          "node=%s was added with region=%s, but its configuration has region=%s, so it gets no replica. Repeat add-node with the right --region, or correct the configuration.",
          nodeName,
          region,
          node.path("configured_region").asText());
      return node.path("ready").asBoolean() && !cluster.path("rebalancing").asBoolean();
    }
  }

  @Command(
      name = "drain-node",
      description = "Moves a server's replicas to other servers. It stays a member.")
  static final class Drain extends NodeCommand {
    @Override
    JsonNode submitChange(ApiClient client, ObjectNode body) throws InterruptedException {
      return client.sendJson("POST", ApiPath.of("/v1/cluster/nodes/{name}/drain", nodeName), body);
    }

    @Override
    boolean isComplete(JsonNode cluster, JsonNode node) {
      return node.path("replica_count").asInt() == 0;
    }
  }

  @Command(
      name = "remove-node",
      description =
          "Rebuilds a live or dead server's replicas on other servers, and removes it permanently.")
  static final class Remove extends NodeCommand {
    @Override
    JsonNode submitChange(ApiClient client, ObjectNode body) throws InterruptedException {
      return client.sendJson("POST", ApiPath.of("/v1/cluster/nodes/{name}/remove", nodeName), body);
    }

    @Override
    boolean isComplete(JsonNode cluster, JsonNode node) {
      // The other servers disconnect from a removed one, which therefore never learns of its
      // removal.
      boolean isAnsweredByRemovedNode =
          cluster.path("observer").asText().equals(nodeName)
              && node.path("replica_count").asInt() == 0;
      return node.isMissingNode() || isAnsweredByRemovedNode;
    }
  }
}
