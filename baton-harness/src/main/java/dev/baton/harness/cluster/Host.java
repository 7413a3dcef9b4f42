package dev.baton.harness.cluster;

import dev.baton.harness.clock.ClockAgent;
import dev.baton.harness.clock.ClockOffsetFile;
import dev.baton.harness.disk.Disk;
import dev.baton.harness.network.HostId;
import dev.baton.harness.system.Commands;
import dev.baton.harness.system.Directories;
import dev.baton.harness.system.ManagedProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One simulated machine: a server and its workers, with their own disk and wall clock. */
public final class Host implements AutoCloseable {
  private final HostId id;
  private final Disk disk;
  private final ClockOffsetFile clock;
  private final Path memoryDirectory;
  private final List<ManagedProcess> processes = new ArrayList<>();

  Host(
      HostId id,
      ClusterLayout layout,
      SystemUnderTest system,
      CoreAllocation cores,
      Path memoryRoot)
      throws IOException {
    this.id = id;
    Path hostDirectory = layout.directory().getHostsDirectory().resolve(id.getName());
    disk = new Disk(layout.spec().disk(), hostDirectory);
    String initialDataDirectory = layout.spec().initialDataDirectory();
    if (initialDataDirectory != null) {
      disk.copyInitialData(Path.of(initialDataDirectory));
    }
    memoryDirectory = Files.createDirectory(memoryRoot.resolve(id.getName()));
    Path clockFile = hostDirectory.resolve("clock-offset");
    clock = new ClockOffsetFile(clockFile);

    List<String> clockOptions =
        layout.spec().shiftableClocks()
            ? List.of(ClockAgent.createJavaOption(clockFile))
            : List.of();
    List<String> prefix =
        Commands.joinWords(cores.getHostCommandPrefix(id), layout.network().getCommandPrefix(id));
    var javaOptions = new JavaOptions(cores);
    List<String> serverCommand =
        system.buildServerCommand(
            id,
            disk.getDataDirectory(),
            Commands.joinWords(clockOptions, javaOptions.listServerOptions()));
    List<String> workerCommand =
        system.buildWorkerCommand(
            id, Commands.joinWords(clockOptions, javaOptions.listWorkerOptions()));
    Path logDirectory = layout.directory().getLogDirectory();
    processes.add(
        new ManagedProcess(
            id.getServerName(),
            Commands.joinWords(prefix, serverCommand),
            system.buildServerEnvironment(memoryDirectory),
            logDirectory,
            disk::startProcess));
    for (int number = 1; number <= layout.spec().workersPerServer(); number++) {
      processes.add(
          new ManagedProcess(
              id.getWorkerName(number),
              Commands.joinWords(prefix, workerCommand),
              Map.of(),
              logDirectory));
    }
  }

  public HostId getId() {
    return id;
  }

  public Disk getDisk() {
    return disk;
  }

  public ClockOffsetFile getClock() {
    return clock;
  }

  public ManagedProcess getServer() {
    return processes.getFirst();
  }

  public List<ManagedProcess> getWorkers() {
    return getProcesses().subList(1, processes.size());
  }

  public List<ManagedProcess> getProcesses() {
    return List.copyOf(processes);
  }

  /** Empties the memory-backed storage, as a reboot does. */
  public void clearMemory() throws IOException {
    Directories.deleteDirectory(memoryDirectory);
    Files.createDirectory(memoryDirectory);
  }

  /** Starts the processes that are not running. */
  public void startProcesses() throws IOException {
    for (ManagedProcess process : processes) {
      process.start();
    }
  }

  @Override
  public void close() {
    ManagedProcess.killAll(processes);
    disk.close();
  }
}
