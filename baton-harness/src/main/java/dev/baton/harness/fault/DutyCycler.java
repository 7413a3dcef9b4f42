package dev.baton.harness.fault;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.harness.system.Libc;
import dev.baton.harness.system.ManagedProcess;
import java.time.Duration;
import java.util.List;

/** Stops and resumes processes in turn, on a thread of its own. */
final class DutyCycler {
  private final List<ManagedProcess> processes;
  private final Thread thread;
  private volatile boolean hasSeenPause;

  DutyCycler(List<ManagedProcess> processes, Duration runTime, Duration stopTime) {
    this.processes = processes;
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("duty-cycle")
            .unstarted(() -> runCycles(runTime, stopTime));
  }

  void startCycles() {
    thread.start();
  }

  /** Returns whether the operating system has shown all the processes as stopped. */
  boolean hasSeenPause() {
    return hasSeenPause;
  }

  /** Leaves the processes running. */
  void endCycles() {
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void runCycles(Duration runTime, Duration stopTime) {
    try {
      while (true) {
        signalProcesses(Libc.SIGSTOP);
        Thread.sleep(stopTime);
        if (!hasSeenPause) {
          hasSeenPause = processes.stream().allMatch(ManagedProcess::isPaused);
        }
        signalProcesses(Libc.SIGCONT);
        Thread.sleep(runTime);
      }
    } catch (InterruptedException _) {
      signalProcesses(Libc.SIGCONT);
    }
  }

  private void signalProcesses(int signal) {
    processes.forEach(
        process -> process.getHandle().ifPresent(handle -> Libc.sendSignal(handle.pid(), signal)));
  }
}
