package dev.baton.testsupport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;

/** The ways in which a test damages one file. */
public enum FileDamage {
  DELETION,
  TRUNCATION,
  CORRUPTION,
  ROLLBACK;

  /** {@code oldContents} is the target of a rollback, and {@code random} selects the offset. */
  public void damageFile(Path file, byte[] oldContents, Random random) throws IOException {
    byte[] contents = Files.readAllBytes(file);
    // A flush that the crash interrupted can leave an empty file.
    int offset = random.nextInt(Math.max(1, contents.length));
    switch (this) {
      case DELETION -> Files.delete(file);
      case TRUNCATION -> Files.write(file, Arrays.copyOf(contents, offset));
      case CORRUPTION -> {
        byte[] changedContents = Arrays.copyOf(contents, Math.max(1, contents.length));
        changedContents[offset] ^= 1;
        Files.write(file, changedContents);
      }
      case ROLLBACK -> Files.write(file, oldContents);
    }
  }
}
