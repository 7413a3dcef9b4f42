package dev.baton.cli.booking;

import dev.baton.harness.client.TaskClient;
import dev.baton.harness.cluster.BatonSystem;
import dev.baton.harness.cluster.ClusterLayout;
import dev.baton.harness.cluster.SystemUnderTest;
import dev.baton.harness.network.HostId;
import dev.baton.harness.system.JavaCommand;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Baton's servers with the example's workers, whose main class each start reads from a file. */
record BookingSystem(
    BatonSystem baton, ClusterLayout layout, Path mainClassFile, Path ledgerDirectory)
    implements SystemUnderTest {
  @Override
  public List<String> buildWorkerCommand(HostId host, List<String> javaOptions) {
    List<String> arguments = new ArrayList<>(List.of(host.region(), ledgerDirectory.toString()));
    layout.listHosts().forEach(server -> arguments.add(layout.getServerUrl(server).toString()));
    return JavaCommand.buildCommand(javaOptions, "@" + mainClassFile, arguments);
  }

  @Override
  public List<String> buildServerCommand(
      HostId host, Path dataDirectory, List<String> javaOptions) {
    return baton.buildServerCommand(host, dataDirectory, javaOptions);
  }

  @Override
  public Map<String, String> buildServerEnvironment(Path memoryDirectory) {
    return baton.buildServerEnvironment(memoryDirectory);
  }

  @Override
  public boolean isServerReady(HostId host) throws InterruptedException {
    return baton.isServerReady(host);
  }

  @Override
  public TaskClient createClient() {
    return baton.createClient();
  }
}
