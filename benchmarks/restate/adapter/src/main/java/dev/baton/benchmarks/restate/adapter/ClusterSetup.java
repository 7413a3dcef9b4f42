package dev.baton.benchmarks.restate.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.harness.system.Commands;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Provisions a new cluster, waits until it is fully replicated, and registers the service. */
final class ClusterSetup {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  // A row of `restatectl status` for a node that has joined the metadata cluster.
  private static final Pattern MEMBER_ROW =
      Pattern.compile(
          " Member +(?<leaders>\\d+) +(?<followers>\\d+) +(?<nodesets>\\d+) +(?<sequencers>\\d+)");

  private final Path restatectl;
  private final URI nodeUrl;
  private final URI adminUrl;
  private final URI serviceUrl;
  private final int nodeCount;
  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private boolean isComplete;

  ClusterSetup(Path restatectl, URI nodeUrl, URI adminUrl, URI serviceUrl, int nodeCount) {
    this.restatectl = restatectl;
    this.nodeUrl = nodeUrl;
    this.adminUrl = adminUrl;
    this.serviceUrl = serviceUrl;
    this.nodeCount = nodeCount;
  }

  /** Takes the next step, and returns whether all steps are done. */
  synchronized boolean tryCompleteSetup() throws InterruptedException {
    if (isComplete) {
      return true;
    }
    String status = runRestatectl("status");
    List<MatchResult> members = MEMBER_ROW.matcher(status).results().toList();
    if (members.isEmpty()) {
      // As in Baton, two regions store a record before it commits, and all three apply it.
      runRestatectl(
          "provision",
          "--yes",
          "--log-replication={region: 2}",
          "--partition-replication={region: 3}");
    } else if (members.size() == nodeCount && members.stream().allMatch(ClusterSetup::isStable)) {
      isComplete = tryRegisterService();
    }
    return isComplete;
  }

  boolean isIngressReady(URI ingressUrl) throws InterruptedException {
    return trySendRequest(HttpRequest.newBuilder(ingressUrl.resolve("/restate/health")));
  }

  /** Returns whether a node stores the logs of its partitions and sequences those that it leads. */
  private static boolean isStable(MatchResult member) {
    int leaderCount = Integer.parseInt(member.group("leaders"));
    int partitionCount = leaderCount + Integer.parseInt(member.group("followers"));
    return partitionCount > 0
        && Integer.parseInt(member.group("nodesets")) == partitionCount
        && Integer.parseInt(member.group("sequencers")) == leaderCount;
  }

  private boolean tryRegisterService() throws InterruptedException {
    String deployment = JsonObject.of("uri", serviceUrl.toString()).encode();
    return trySendRequest(
        HttpRequest.newBuilder(adminUrl.resolve("/deployments"))
            .header("content-type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(deployment)));
  }

  private boolean trySendRequest(HttpRequest.Builder request) throws InterruptedException {
    try {
      HttpResponse<String> response =
          httpClient.send(
              request.timeout(REQUEST_TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
      System.err.println(response + " " + response.body());
      return response.statusCode() / 100 == 2;
    } catch (IOException serverIsDown) {
      return false;
    }
  }

  /** Logs and returns the output. The exit code can be 0 although no node was reached. */
  private String runRestatectl(String... arguments) {
    List<String> command =
        Commands.joinWords(
            List.of(restatectl.toString(), "--address=" + nodeUrl), List.of(arguments));
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      System.err.println(output);
      return output;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
