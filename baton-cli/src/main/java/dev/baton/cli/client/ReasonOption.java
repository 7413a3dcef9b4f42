package dev.baton.cli.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import picocli.CommandLine.Option;

/** The justification that every operator action needs. */
final class ReasonOption {
  @Option(
      names = "--reason",
      required = true,
      paramLabel = "TEXT",
      description = "Why. It is journaled with the name of your token.")
  private String reason;

  ObjectNode createBody() {
    return ApiClient.createObject().put("reason", reason);
  }
}
