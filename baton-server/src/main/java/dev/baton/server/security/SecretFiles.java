package dev.baton.server.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes files that no other user can read at any moment. */
public final class SecretFiles {
  private SecretFiles() {}

  /** Atomically creates or replaces {@code file}. */
  public static void writeSecret(Path file, String content) throws IOException {
    Path directory = Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    Path temporaryFile = Files.createTempFile(directory, ".secret", ".tmp", ownerOnly);
    try {
      Files.move(Files.writeString(temporaryFile, content), file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }
}
