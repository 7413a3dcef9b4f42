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

  /** A worker for typed tasks represents a user's process, which is not {@code baton worker}. */
  public static List<String> listWorkerOptions(ClusterSpec spec) {
    return spec.typedTasks()
        ? listCommonOptions()
        : Commands.joinWords(listCommonOptions(), readOptions("BATON_LAUNCHER_WORKER_OPTIONS"));
  }

  public static List<String> listAotCacheOptions() {
    return readOptions("BATON_LAUNCHER_AOT_OPTIONS");
  }

  private static List<String> readOptions(String variableName) {
    return System.getenv().getOrDefault(variableName, "").lines().toList();
  }
}
