package dev.baton.server.config;

import java.nio.file.Path;

/** A configuration file cannot be used. The message names the file and the cause. */
public final class ConfigException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  public ConfigException(Path file, String problem) {
    super(file + ": " + problem);
  }

  ConfigException(Path file, int lineNumber, String problem) {
    super(file + ":" + lineNumber + ": " + problem);
  }
}
