package dev.baton.server;

import dev.baton.storage.file.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import net.jqwik.api.lifecycle.AfterProperty;
import net.jqwik.api.lifecycle.BeforeProperty;

/** Gives each property a temporary directory, because jqwik does not support {@code TempDir}. */
public abstract class FileFuzzTestBase {
  protected Path directory;

  @BeforeProperty
  public void createDirectory() throws IOException {
    directory = Files.createTempDirectory("fuzz");
  }

  @AfterProperty
  public void deleteDirectory() throws IOException {
    FileOperations.deleteDirectory(directory);
  }
}
