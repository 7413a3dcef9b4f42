package dev.baton.harness.record;

import java.nio.file.Path;
import java.util.Locale;

/** The processes that record events. Each has one file. */
public enum Component {
  CLIENTS,
  PROVIDERS;

  Path resolveFile(Path recordDirectory) {
    return recordDirectory.resolve(name().toLowerCase(Locale.ROOT) + ".events");
  }
}
