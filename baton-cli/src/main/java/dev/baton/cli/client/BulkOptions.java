package dev.baton.cli.client;

import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the commands that change every task that matches a filter. */
final class BulkOptions {
  @Mixin ClientOptions client;
  @Mixin TaskFilterOptions filter;
  @Mixin ReasonOption reason;
  @Mixin ConfirmationOptions confirmation;

  @Option(
      names = "--max-per-second",
      paramLabel = "COUNT",
      defaultValue = "1000",
      description = "Default: ${DEFAULT-VALUE}, which is also a server's limit.")
  int maxTasksPerSecond;
}
