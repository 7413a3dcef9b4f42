package dev.baton.harness.cluster;

import dev.baton.harness.system.Commands;
import java.util.List;

/**
 * The JVM options that bin/baton has selected for servers and workers. It exports them in
 * environment variables, one option a line. Without bin/baton, the lists are empty.
 */
public final class LauncherOptions {
  private LauncherOptions() {}

  public static List<String> listCommonOptions() {
    return readOptions("BATON_LAUNCHER_COMMON_OPTIONS");
  }

  /** A worker for typed tasks has the options that docs/sdk.md recommends for a user's process. */
  public static List<String> listWorkerOptions(ClusterSpec spec) {
    String variableName =
        spec.typedTasks() ? "BATON_LAUNCHER_SDK_WORKER_OPTIONS" : "BATON_LAUNCHER_WORKER_OPTIONS";
    return Commands.joinWords(listCommonOptions(), readOptions(variableName));
  }

  public static List<String> listAotCacheOptions() {
    return readOptions("BATON_LAUNCHER_AOT_OPTIONS");
  }

  private static List<String> readOptions(String variableName) {
    return System.getenv().getOrDefault(variableName, "").lines().toList();
  }
}
