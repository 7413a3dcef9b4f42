package dev.baton.harness.system;

import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * New user, PID, mount and network namespaces for a command. It needs no privileges, has no access
 * to the machine's network, and the kernel kills everything in it when the command ends.
 */
public final class Sandbox {
  private Sandbox() {}

  public static List<String> wrapCommand(List<String> command) {
    return ImmutableList.<String>builder()
        .add("unshare", "--user", "--map-root-user", "--net", "--mount")
        .add("--pid", "--fork", "--kill-child", "--mount-proc")
        .addAll(command)
        .build();
  }

  /** Returns why this machine cannot run a sandbox that uses {@code devices}, if it cannot. */
  public static Optional<String> findUnavailableReason(List<Path> devices) {
    for (Path device : devices) {
      if (!Files.isWritable(device)) {
        return Optional.of(device + " is missing or not writable");
      }
    }
    try {
      Commands.runCommand(wrapCommand(List.of("nsenter", "--version")));
      return Optional.empty();
    } catch (IOException failure) {
      return Optional.of(String.valueOf(failure.getMessage()));
    }
  }

  /** Exits this JVM when standard input closes, which happens however the parent process ends. */
  public static void exitWithParent() {
    Thread.ofPlatform()
        .daemon()
        .name("parent-monitor")
        .start(
            () -> {
              try {
                System.in.transferTo(OutputStream.nullOutputStream());
              } catch (IOException failure) {
                System.err.println("Cannot read standard input: " + failure);
              }
              System.exit(1);
            });
  }
}
