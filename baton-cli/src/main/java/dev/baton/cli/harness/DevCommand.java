package dev.baton.cli.harness;

import dev.baton.harness.cluster.DevCluster;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code baton dev} command. */
@Command(
    name = "dev",
    description =
        "Runs a local three-region cluster with workers and simulated providers until Ctrl-C.")
public final class DevCommand implements Callable<Integer> {

  @Mixin private OutputDirectoryOption outputDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    DevCluster.runCluster(outputDirectory.path, System.out);
    return 0;
  }
}
