package dev.baton.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Moves all leaders out of a region, or lets them return. */
abstract class RegionCommand extends MembershipCommand {
  @Parameters(paramLabel = "REGION", description = "The region's name.")
  private String region;

  private final String action;

  RegionCommand(String action) {
    this.action = action;
  }

  abstract boolean isComplete(int leaderCount);

  @Override
  final JsonNode submitChange(ApiClient client, ObjectNode body) throws InterruptedException {
    return client.sendJson(
        "POST", ApiPath.of("/v1/cluster/regions/{name}/" + action, region), body);
  }

  @Override
  final ObjectNode describeProgress(JsonNode cluster) {
    int leaderCount =
        cluster
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("region").asText().equals(region))
            .mapToInt(node -> node.path("leader_count").asInt())
            .sum();
    return ApiClient.createObject()
        .put("region", region)
        .put("leader_count", leaderCount)
        .put("complete", isComplete(leaderCount));
  }

  @Command(
      name = "evacuate-leaders",
      description = "Moves all leaders out of a region, which keeps its replicas.")
  static final class Evacuate extends RegionCommand {
    Evacuate() {
      super("evacuate");
    }

    @Override
    boolean isComplete(int leaderCount) {
      return leaderCount == 0;
    }
  }

  @Command(
      name = "restore-leaders",
      description = "Lets an evacuated region lead again. Its shards return one at a time.")
  static final class Restore extends RegionCommand {
    Restore() {
      super("restore");
    }

    /** A region that is slow gets no shard, so the command does not wait for one. */
    @Override
    boolean isComplete(int leaderCount) {
      return true;
    }
  }
}
