package dev.baton.cli;

import com.google.common.base.Strings;
import com.google.common.net.HostAndPort;
import dev.baton.server.BatonServer;
import dev.baton.server.ServerOptions;
import dev.baton.server.config.ConfigWatcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.bridge.SLF4JBridgeHandler;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "server",
    description = {
      "Runs one server. SIGTERM drains it.",
      "The same command serves the first start, a restart, and an empty or old disk."
    })
final class ServerCommand implements Callable<Integer> {
  /** A server's virtual threads are the Raft library's. */
  private static final int CORES_PER_CARRIER = 12;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The cluster configuration.")
  private Path configFile;

  @Option(
      names = "--node",
      required = true,
      paramLabel = "NAME",
      description = "This server's name in the configuration.")
  private String nodeName;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "This server's data directory. It is created if needed.")
  private Path dataDirectory;

  @Option(
      names = "--listen",
      paramLabel = "HOST[:PORT]",
      defaultValue = "${env:BATON_LISTEN}",
      description =
          "The address to bind, such as 0.0.0.0, if others reach this server through NAT. Its peers"
              + " connect to the next port. Default: BATON_LISTEN, or the node's address.")
  private @Nullable String listenAddress;

  @Option(
      names = "--marker-dir",
      paramLabel = "DIR",
      defaultValue = "${env:BATON_MARKER_DIR}",
      description =
          "A directory in memory-backed storage, for the marker that shows that the data directory"
              + " is current. Default: BATON_MARKER_DIR, or /dev/shm/baton-USER.")
  private @Nullable Path markerDirectory;

  @Option(
      names = "--confirm-disk-current",
      description =
          "States that the data directory holds every write that this server acknowledged, so that"
              + " it votes without asking its peers. Needed only after a reboot during another"
              + " region's outage. With a restored disk it can lose saved data. It is ignored if"
              + " the log is empty or damaged, or if the previous start had it too.")
  private boolean diskConfirmedCurrent;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CarrierThreads.limitCount(CORES_PER_CARRIER);
    var configWatcher = new ConfigWatcher(configFile, nodeName);
    var options =
        new ServerOptions(
            nodeName,
            dataDirectory,
            selectMarkerDirectory(),
            diskConfirmedCurrent,
            Strings.isNullOrEmpty(listenAddress) ? null : HostAndPort.fromString(listenAddress));
    // OpenTelemetry logs through java.util.logging.
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
    AsyncLogging.installQueue(AsyncLogging.getRootLogger());
    try {
      BatonServer server = BatonServer.start(configWatcher.getInitialConfig(), options);
      ShutdownHook.closeOnShutdown(server::drainAndClose);
      configWatcher.watchFiles(server::reloadConfig);
    } finally {
      AsyncLogging.stopQueue();
    }
    return ExitCode.OK;
  }

  /** Without memory-backed storage no marker is reused, so each start asks the peers. */
  private Path selectMarkerDirectory() throws IOException {
    if (markerDirectory != null) {
      return markerDirectory;
    }
    Path sharedMemory = Path.of("/dev/shm");
    return Files.isDirectory(sharedMemory)
        ? sharedMemory.resolve("baton-" + System.getProperty("user.name"))
        : Files.createTempDirectory("baton-marker-");
  }
}
