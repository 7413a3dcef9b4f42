package dev.baton.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Submits a membership change and prints its progress. The cluster completes it by itself. */
abstract class MembershipCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Mixin private ClientOptions options;
  @Mixin private ReasonOption reason;

  @Option(
      names = "--no-wait",
      description = "Exits once the change is saved, before shards have moved.")
  private boolean skipsWait;

  abstract JsonNode submitChange(ApiClient client, ObjectNode body) throws InterruptedException;

  /** Returns the fields to print, which include {@code complete}. */
  abstract ObjectNode describeProgress(JsonNode cluster);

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

  private static String formatProgress(JsonNode progress) {
    return progress
        .propertyStream()
        .map(field -> field.getKey() + "=" + field.getValue().asText())
        .collect(Collectors.joining(" "));
  }
}
