package dev.baton.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;

/** Describes what needs an operator in a cluster that may serve every request. */
final class ClusterWarnings {
  private ClusterWarnings() {}

  /** {@code cluster} is the document of /v1/cluster. */
  static List<String> listServerWarnings(JsonNode cluster) {
    List<String> warnings = new ArrayList<>();
    for (JsonNode node : cluster.path("nodes")) {
      String name = node.path("name").asText();
      for (JsonNode provider : node.path("unreachable_providers")) {
        warnings.add("server %s cannot reach provider %s".formatted(name, provider.asText()));
      }
      if (node.hasNonNull("slow_cause")) {
        warnings.add("server %s is slow (%s)".formatted(name, node.path("slow_cause").asText()));
      }
      if (node.path("leaders_evacuated").asBoolean()) {
        warnings.add(
            "the leaders of server %s are evacuated until restore-leaders".formatted(name));
      }
      if (!node.path("lost_shards").isEmpty()) {
        warnings.add(
            "server %s and another have lost their logs of shards %s, which wait for accept-data-loss"
                .formatted(name, node.path("lost_shards")));
      }
      if (!node.path("unconfirmed_shards").isEmpty()) {
        warnings.add(
            "shards %s may be restored copies, and hold calls until confirm-disks or accept-data-loss"
                .formatted(node.path("unconfirmed_shards")));
      }
      for (JsonNode certificate : node.path("certificates")) {
        if (certificate.path("expiring").asBoolean()) {
          warnings.add(
              "the %s certificate of server %s expires at %s"
                  .formatted(
                      certificate.path("name").asText(),
                      name,
                      certificate.path("expires_at").asText()));
        }
      }
    }
    return warnings;
  }

  /** {@code counts} is the document of /v1/providers. */
  static List<String> listTaskWarnings(JsonNode counts) {
    List<String> warnings = new ArrayList<>();
    addCount(warnings, "suspended tasks", counts.path("suspended_task_count"));
    addCount(warnings, "failed compensations", counts.path("compensation_failed_task_count"));
    for (JsonNode provider : counts.path("providers")) {
      String name = provider.path("name").asText();
      addCount(warnings, "unresolved effects of " + name, provider.path("unresolved_count"));
      addCount(warnings, "conflicted effects of " + name, provider.path("conflicted_count"));
    }
    if (counts.path("incomplete").asBoolean()) {
      warnings.add("the task counts lack shards " + counts.path("unreachable_shards"));
    }
    return warnings;
  }

  private static void addCount(List<String> warnings, String description, JsonNode count) {
    if (count.asLong() > 0) {
      warnings.add(description + ": " + count.asLong());
    }
  }
}
