package dev.baton.harness.cluster;

import dev.baton.harness.check.RunDescription;
import dev.baton.harness.client.BlockingApiClient;
import dev.baton.harness.client.TaskClient;
import dev.baton.harness.network.HostId;
import dev.baton.harness.record.Recording;
import dev.baton.harness.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Everything that the test cluster knows about the product that runs on it. */
public interface SystemUnderTest {
  /** A {@link java.util.ServiceLoader} provider of this interface replaces Baton in scenarios. */
  interface Factory {
    /** Writes the system's configuration. */
    SystemUnderTest createSystem(ClusterLayout layout) throws IOException;

    default Report createReport(RunDescription run, List<Recording> recordings) throws IOException {
      return Report.create(run, recordings);
    }
  }

  List<String> buildServerCommand(HostId host, Path dataDirectory, List<String> javaOptions);

  /** {@code memoryDirectory} survives a process restart and is emptied by a reboot. */
  Map<String, String> buildServerEnvironment(Path memoryDirectory);

  List<String> buildWorkerCommand(HostId host, List<String> javaOptions);

  /** Returns whether the host's server has caught up and reaches a majority. */
  boolean isServerReady(HostId host) throws InterruptedException;

  /**
   * Returns the server's metrics in the Prometheus text format; empty if it has none or is down.
   */
  default String fetchMetrics(HostId host) throws InterruptedException {
    return "";
  }

  TaskClient createClient();

  default BlockingApiClient createApiClient() {
    throw new UnsupportedOperationException("This system cannot run a composition");
  }

  default MembershipControl getMembership() {
    throw new UnsupportedOperationException("This system's servers cannot be added or removed");
  }

  default BackupControl getBackupControl() {
    throw new UnsupportedOperationException("This system cannot be backed up");
  }

  /** Returns whether the host's server is expected to become ready. */
  default boolean isMember(HostId host) {
    return true;
  }
}
