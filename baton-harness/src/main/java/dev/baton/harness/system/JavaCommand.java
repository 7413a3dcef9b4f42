package dev.baton.harness.system;

import com.google.common.collect.ImmutableList;
import java.nio.file.Path;
import java.util.List;

/** Builds command lines for child JVMs with this JVM's executable and, by default, class path. */
public final class JavaCommand {
  /**
   * For many JVMs on few cores, where the optimizing compiler and concurrent garbage collectors
   * would cost more CPU time than they save within a run. Only Linux JVMs know the huge page
   * option.
   */
  public static final ImmutableList<String> LOW_OVERHEAD_OPTIONS =
      ImmutableList.of(
          "-XX:TieredStopAtLevel=1",
          "-XX:+UseSerialGC",
          // A full collection on a starved core takes long enough to cause an election.
          "-Xms768m",
          "-XX:MetaspaceSize=256m",
          "-XX:ReservedCodeCacheSize=256m",
          "-XX:SweeperThreshold=80",
          "-Xmn96m",
          "-XX:+IgnoreUnrecognizedVMOptions",
          "-XX:+UseTransparentHugePages",
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-BytecodeVerificationRemote",
          "-Dio.netty.leakDetection.level=disabled");

  private JavaCommand() {}

  public static ImmutableList<String> buildCommand(
      List<String> javaOptions, String mainClass, List<String> arguments) {
    return buildCommand(javaOptions, System.getProperty("java.class.path"), mainClass, arguments);
  }

  public static ImmutableList<String> buildCommand(
      List<String> javaOptions, String classPath, String mainClass, List<String> arguments) {
    return ImmutableList.<String>builder()
        .add(Path.of(System.getProperty("java.home"), "bin", "java").toString())
        .add("--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow")
        .add("-XX:+ExitOnOutOfMemoryError", "-XX:+UseCompactObjectHeaders")
        // Process IDs repeat between PID namespaces, and so would the names of hsperfdata files.
        .add("-XX:-UsePerfData")
        .addAll(javaOptions)
        .add("-cp", classPath, mainClass)
        .addAll(arguments)
        .build();
  }
}
