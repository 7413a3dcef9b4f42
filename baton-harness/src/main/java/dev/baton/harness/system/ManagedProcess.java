package dev.baton.harness.system;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A child process that can be killed, paused and started again. Its output goes to one log file.
 */
public final class ManagedProcess {
  // Kills the process when its pipe from this JVM closes, so that SIGKILL leaves no orphan.
  private static final String WATCHDOG_SCRIPT = "trap '' INT TERM HUP; read line; kill -KILL $0";

  private final String name;
  private final Path logFile;
  private final ProcessBuilder builder;
  private final Starter starter;
  private @Nullable Process process;
  private boolean isExitExpected;

  /** Creates an operating-system process. */
  public interface Starter {
    Process startProcess(ProcessBuilder builder) throws IOException;
  }

  public ManagedProcess(
      String name, List<String> command, Map<String, String> environment, Path logDirectory) {
    this(name, command, environment, logDirectory, ProcessBuilder::start);
  }

  /** The process runs in {@code logDirectory}. Its name replaces "{process}" in the command. */
  public ManagedProcess(
      String name,
      List<String> command,
      Map<String, String> environment,
      Path logDirectory,
      Starter starter) {
    this.name = name;
    this.starter = starter;
    logFile = logDirectory.resolve(name + ".log");
    builder =
        new ProcessBuilder(command.stream().map(word -> word.replace("{process}", name)).toList())
            .directory(logDirectory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder.environment().putAll(environment);
  }

  public String getName() {
    return name;
  }

  public Path getLogFile() {
    return logFile;
  }

  public synchronized boolean isRunning() {
    return process != null && process.isAlive();
  }

  /** Starts the process unless it is running. */
  public synchronized void start() throws IOException {
    isExitExpected = false;
    if (isRunning()) {
      return;
    }
    process = starter.startProcess(builder);
    Process watchdog =
        new ProcessBuilder("sh", "-c", WATCHDOG_SCRIPT, Long.toString(process.pid())).start();
    var _ = process.onExit().thenRun(watchdog::destroyForcibly);
  }

  /** Stops treating an exit as a failure, until the next {@link #start}. */
  public synchronized void allowExit() {
    isExitExpected = true;
  }

  /** Sends SIGKILL to all the processes, then waits until they have exited. */
  public static void killAll(List<ManagedProcess> processes) {
    List<Process> killedProcesses =
        processes.stream()
            .flatMap(managed -> managed.prepareExit().stream())
            .map(Process::destroyForcibly)
            .toList();
    killedProcesses.forEach(killed -> killed.onExit().join());
  }

  /** Sends SIGTERM and waits for the exit. */
  public void terminate(Duration timeout) throws InterruptedException {
    Process running = prepareExit().orElseThrow();
    running.toHandle().destroy();
    checkState(
        running.waitFor(timeout),
        "%s did not exit within %s s of SIGTERM",
        name,
        timeout.toSeconds());
  }

  /** Sends a signal such as STOP or CONT to running processes. */
  public static void signalAll(String signal, List<ManagedProcess> processes) throws IOException {
    List<String> pids =
        processes.stream()
            .map(managed -> Long.toString(managed.getHandle().orElseThrow().pid()))
            .toList();
    Commands.runCommand(Commands.joinWords(List.of("sh", "-c", "kill -$0 $@", signal), pids));
  }

  /** Moves all threads to {@code cores}, including those that are created meanwhile. */
  public void setAffinity(List<Integer> cores) throws IOException {
    Path threadDirectory = Path.of("/proc", Long.toString(getHandle().orElseThrow().pid()), "task");
    Set<Path> movedThreads = new HashSet<>();
    for (List<Path> threads = MoreFiles.listFiles(threadDirectory);
        movedThreads.addAll(threads);
        threads = MoreFiles.listFiles(threadDirectory)) {
      threads.forEach(
          thread -> Libc.setAffinity(Long.parseLong(thread.getFileName().toString()), cores));
    }
  }

  public boolean isPaused() {
    return getHandle().filter(handle -> ProcessStatus.isStopped(handle.pid())).isPresent();
  }

  /** Throws if the process has ended without being asked to. */
  public synchronized void checkNoUnexpectedExit() {
    if (process != null && !process.isAlive() && !isExitExpected) {
      throw new IllegalStateException(
          "%s exited unexpectedly with code %d; see %s"
              .formatted(name, process.exitValue(), logFile));
    }
  }

  public synchronized Optional<ProcessHandle> getHandle() {
    return Optional.ofNullable(process).filter(Process::isAlive).map(Process::toHandle);
  }

  private synchronized Optional<Process> prepareExit() {
    allowExit();
    return Optional.ofNullable(process);
  }
}
