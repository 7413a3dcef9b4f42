package dev.baton.cli.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.sdk.BatonException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description =
        "Shows servers and workers. Exits 1 if a server is not ready or lacks histories, or a shard has no leader.")
final class ClusterStatusCommand implements Callable<Integer> {
  private static final List<String> NODE_COLUMNS =
      List.of(
          "name",
          "region",
          "address",
          "version",
          "state",
          "reachable",
          "ready",
          "draining",
          "replica_count",
          "leader_count",
          "load/cpu_percent",
          "unreachable_providers");

  /** The same as in the alert BatonCertificateExpiring. */
  private static final Duration CERTIFICATE_WARNING_PERIOD = Duration.ofDays(30);

  @Mixin private ClientOptions options;

  @Option(names = "--shards", description = "Also lists every shard.")
  private boolean listsShards;

  @Override
  public Integer call() throws InterruptedException {
    Output output = options.createOutput();
    try (ApiClient client = options.openClient()) {
      JsonNode cluster = client.getJson(ApiPath.of("/v1/cluster"));
      List<String> problems = findProblems(cluster);
      // The counts need a quorum. A rolling restart waits for the exit code, so they do not set it.
      List<String> findings =
          new ArrayList<>(
              problems.isEmpty() && !output.printsJson() ? fetchTaskWarnings(client) : problems);
      if (cluster.path("rebalancing").asBoolean() && cluster.path("moves").isEmpty()) {
        findings.add(
            "the rebalancing is pending without a move; an added server gets replicas only with the cluster's release and the right region");
      }
      cluster.at("/load/warnings").forEach(warning -> findings.add(warning.asText()));
      if (cluster.has("evacuated_region")) {
        findings.add(
            "the leaders of region %s are evacuated until restore-leaders"
                .formatted(cluster.path("evacuated_region").asText()));
      }
      findings.addAll(findCertificateWarnings(cluster));
      output.printDocument(cluster, () -> printCluster(output, cluster, findings));
      return problems.isEmpty() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
    }
  }

  private void printCluster(Output output, JsonNode cluster, List<String> problems) {
    output.printLine(
        "Cluster %s, as seen by %s: %s"
            .formatted(
                cluster.path("cluster_name").asText(),
                cluster.path("observer").asText(),
                problems.isEmpty() ? "healthy" : String.join("; ", problems)));
    if (cluster.has("cluster_id")) {
      output.printLine("cluster_id: \"%s\"".formatted(cluster.path("cluster_id").asText()));
    }
    JsonNode load = cluster.path("load");
    if (load.has("two_region_percent")) {
      output.printLine(
          "Load: %d%% of two regions' CPU".formatted(load.path("two_region_percent").asInt()));
    }
    if (load.has("limiting_node")) {
      output.printLine(
          "Limited by server %s: %s"
              .formatted(
                  load.path("limiting_node").asText(), load.path("limiting_cause").asText()));
    }
    output.printSection(cluster.path("nodes"), NODE_COLUMNS);
    output.printSection(
        cluster.path("workers"), List.of("name", "region", "version", "task_types", "nodes"));
    if (cluster.path("workers").isEmpty()) {
      output.printLine("No worker is connected, so no task can make progress.");
    }
    if (listsShards) {
      output.printSection(cluster.path("shards"), List.of("index", "leader", "term", "replicas"));
    }
  }

  private static List<String> fetchTaskWarnings(ApiClient client) throws InterruptedException {
    JsonNode counts;
    try {
      counts = client.getJson(ApiPath.of("/v1/providers"));
    } catch (BatonException e) {
      return List.of("the task counts are unavailable (" + e.getCode() + ")");
    }
    List<String> warnings = new ArrayList<>();
    addCount(
        warnings,
        "shards that wait for confirm-disks or accept-data-loss",
        counts.path("unconfirmed_shard_count"));
    addCount(warnings, "tasks held after a data loss", counts.path("held_task_count"));
    addCount(warnings, "effects that lost writes may have sent", counts.path("held_effect_count"));
    addCount(warnings, "suspended tasks", counts.path("suspended_task_count"));
    addCount(warnings, "failed compensations", counts.path("compensation_failed_task_count"));
    for (JsonNode waiting : counts.path("tasks_without_worker")) {
      String version =
          waiting.has("type_version") ? " version " + waiting.path("type_version") : "";
      addCount(
          warnings,
          "tasks without a worker for type " + waiting.path("type").asText() + version,
          waiting.path("task_count"));
    }
    for (JsonNode provider : counts.path("providers")) {
      addCount(
          warnings,
          "conflicted effects of " + provider.path("name").asText(),
          provider.path("conflicted_count"));
    }
    if (counts.path("incomplete").asBoolean()) {
      warnings.add("the task counts lack shards " + counts.path("unreachable_shards"));
    }
    return warnings;
  }

  private static List<String> findCertificateWarnings(JsonNode cluster) {
    Instant threshold = Instant.now().plus(CERTIFICATE_WARNING_PERIOD);
    List<String> warnings = new ArrayList<>();
    for (JsonNode node : cluster.path("nodes")) {
      for (var certificate : node.path("certificate_expiries").properties()) {
        Instant expiry = Instant.parse(certificate.getValue().asText());
        if (expiry.isBefore(threshold)) {
          warnings.add(
              "certificate '%s' of server %s is valid only until %s"
                  .formatted(certificate.getKey(), node.path("name").asText(), expiry));
        }
      }
    }
    return warnings;
  }

  private static void addCount(List<String> warnings, String description, JsonNode count) {
    if (count.asLong() > 0) {
      warnings.add(description + ": " + count.asLong());
    }
  }

  private static List<String> findProblems(JsonNode cluster) {
    List<String> problems = new ArrayList<>();
    Map<String, List<JsonNode>> nodesByRegion =
        cluster
            .path("nodes")
            .valueStream()
            .collect(groupingBy(node -> node.path("region").asText(), TreeMap::new, toList()));
    nodesByRegion.forEach((region, nodes) -> problems.addAll(findRegionProblems(region, nodes)));
    long leaderlessCount =
        cluster.path("shards").valueStream().filter(shard -> !shard.hasNonNull("leader")).count();
    if (leaderlessCount > 0) {
      problems.add(leaderlessCount + " shards have no leader");
    }
    return problems;
  }

  private static List<String> findRegionProblems(String region, List<JsonNode> nodes) {
    if (nodes.stream().noneMatch(node -> node.path("reachable").asBoolean())) {
      return List.of("region " + region + " is unreachable");
    }
    List<String> problems = new ArrayList<>();
    for (JsonNode node : nodes) {
      String name = node.path("name").asText();
      int incompleteCount = node.path("incomplete_replica_count").asInt();
      if (!node.path("ready").asBoolean()) {
        problems.add("server " + name + " is not ready");
      } else if (incompleteCount > 0) {
        problems.add(
            "server %s is still copying the histories of %d shards"
                .formatted(name, incompleteCount));
      }
    }
    return problems;
  }
}
