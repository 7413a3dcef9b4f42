package dev.baton.cli;

import org.slf4j.LoggerFactory;
import picocli.CommandLine.ExitCode;

/** Ends a long-running command gracefully on SIGTERM. */
final class ShutdownHook {
  private ShutdownHook() {}

  /** The JVM would report the signal as its exit status, which supervisors treat as a failure. */
  static void closeOnShutdown(AutoCloseable service) {
    Runtime runtime = Runtime.getRuntime();
    runtime.addShutdownHook(new Thread(() -> runtime.halt(closeService(service)), "drain"));
  }

  private static int closeService(AutoCloseable service) {
    try {
      service.close();
      return ExitCode.OK;
    } catch (Exception e) {
      LoggerFactory.getLogger(ShutdownHook.class).error("The process did not stop cleanly", e);
      return ExitCode.SOFTWARE;
    } finally {
      AsyncLogging.stopQueue();
    }
  }
}
