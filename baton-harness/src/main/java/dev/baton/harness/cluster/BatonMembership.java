package dev.baton.harness.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import dev.baton.harness.network.HostId;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Adds and removes Baton servers through the HTTP API. */
final class BatonMembership implements MembershipControl {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final ClusterLayout layout;
  private final OperatorClient operator;
  private final Set<HostId> members = ConcurrentHashMap.newKeySet();

  BatonMembership(ClusterLayout layout, OperatorClient operator) {
    this.layout = layout;
    this.operator = operator;
    members.addAll(layout.listInitialHosts());
  }

  @Override
  public void addServers(List<HostId> hosts) throws InterruptedException {
    long version = 0;
    for (HostId host : hosts) {
      ObjectNode body =
          createBody()
              .put("region", layout.getConfiguredRegion(host))
              .put("address", layout.getServerUrl(host).getAuthority());
      version = submitChange("PUT", host.getName() + "?new_region=true", body);
    }
    awaitRebalancing(version);
    members.addAll(hosts);
  }

  @Override
  public void removeServers(List<HostId> hosts) throws InterruptedException {
    hosts.forEach(members::remove);
    long version = 0;
    for (HostId host : hosts) {
      version = submitChange("POST", host.getName() + "/remove", createBody());
    }
    awaitRebalancing(version);
  }

  boolean isMember(HostId host) {
    return members.contains(host);
  }

  private static ObjectNode createBody() {
    return MAPPER.createObjectNode().put("reason", "fault test");
  }

  private long submitChange(String method, String path, JsonNode body) throws InterruptedException {
    return repeatRequest(method, "/v1/cluster/nodes/" + path, body.toString(), _ -> true)
        .path("membership_version")
        .asLong();
  }

  private void awaitRebalancing(long version) throws InterruptedException {
    var _ =
        repeatRequest(
            "GET",
            "/v1/cluster",
            "",
            cluster ->
                cluster.path("membership_version").asLong() >= version
                    && !cluster.path("rebalancing").asBoolean());
  }

  /** Sends the request to each member in turn, until a reply satisfies {@code isExpected}. */
  private JsonNode repeatRequest(
      String method, String path, String body, Predicate<JsonNode> isExpected)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + COMPLETION_TIMEOUT.toNanos();
    String lastResult = "";
    for (HostId member : Iterables.cycle(members)) {
      if (System.nanoTime() > deadlineNanos) {
        break;
      }

      try {
        HttpResponse<String> response =
            operator.sendRequest(member, method, path, body, REQUEST_TIMEOUT);
        lastResult = response.body();
        JsonNode reply = MAPPER.readTree(lastResult);
        if (response.statusCode() / 100 == 2 && isExpected.test(reply)) {
          return reply;
        }
        if (response.statusCode() / 100 == 4 && response.statusCode() != 429) {
          break;
        }
      } catch (IOException serverIsDown) {
        lastResult = serverIsDown.toString();
      }
      Thread.sleep(POLL_INTERVAL);
    }
    throw new IllegalStateException(
        "The membership change failed at %s %s: %s".formatted(method, path, lastResult));
  }
}
