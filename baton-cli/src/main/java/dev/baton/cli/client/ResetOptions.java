package dev.baton.cli.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that describe a reset. */
final class ResetOptions {
  @Mixin private ReasonOption reason;

  @Option(
      names = "--step",
      required = true,
      paramLabel = "NAME",
      description = "The first step to discard. It and all later steps run again.")
  private String stepName;

  @Option(
      names = "--discard-signals",
      description = "Also discards the signals that those steps consumed.")
  private boolean discardsSignals;

  @Option(
      names = "--type-version",
      paramLabel = "NUMBER",
      description = "Moves the task to this version of its code.")
  private @Nullable Integer typeVersion;

  ObjectNode createBody() {
    return reason
        .createBody()
        .put("step", stepName)
        .put("discard_signals", discardsSignals)
        .put("type_version", typeVersion);
  }
}
