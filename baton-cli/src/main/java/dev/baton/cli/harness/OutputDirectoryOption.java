package dev.baton.cli.harness;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that keeps a test cluster's files. */
final class OutputDirectoryOption {
  @Option(
      names = "--output-dir",
      paramLabel = "DIR",
      description =
          "A new or empty directory in which logs and records are kept. Default: a temporary directory, which is kept only after a failure.")
  @Nullable Path path;
}
