package dev.baton.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Adds, drains or removes a server. */
abstract class NodeCommand extends MembershipCommand {
  @Parameters(paramLabel = "NAME", description = "The server's name.")
  String nodeName;

  /** {@code node} is the server's entry in {@code cluster}. */
  abstract boolean isComplete(JsonNode cluster, JsonNode node);

  @Override
  final ObjectNode describeProgress(JsonNode cluster) {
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
