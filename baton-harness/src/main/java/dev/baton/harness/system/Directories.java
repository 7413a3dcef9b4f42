package dev.baton.harness.system;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Operations on whole directory trees. */
public final class Directories {
  private Directories() {}

  /** Deletes the tree if it exists. Symbolic links are not followed. */
  public static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Replaces {@code destination} with a copy of {@code source}, preserving hard links. */
  public static void copyDirectory(Path source, Path destination) throws IOException {
    deleteDirectory(destination);
    Commands.runCommand(List.of("cp", "-a", source.toString(), destination.toString()));
  }
}
