package dev.baton.protocol;

import java.util.Objects;

/** The format versions that this release reads and writes. */
public final class FormatVersions {
  public static final int LOG_ENTRY = 7;

  /** The oldest format that this release applies. */
  public static final int OLDEST_LOG_ENTRY = 3;

  /** Every peer can apply this format, so leaders write it until all report a newer one. */
  public static final int OLDEST_WRITTEN_LOG_ENTRY = 7;

  /** A shard's stored state has the newest format of the entries that were applied to it. */
  public static final int STORED_STATE = LOG_ENTRY;

  public static final FormatRange WORKER_PROTOCOL = new FormatRange(3, 4);

  /** The version in the JAR's manifest. */
  public static final String RELEASE =
      Objects.requireNonNullElse(
          FormatVersions.class.getPackage().getImplementationVersion(), "unknown");

  private FormatVersions() {}

  /** Returns whether this release reads log entries and stored state of {@code formatVersion}. */
  public static boolean isSupported(int formatVersion) {
    return formatVersion >= OLDEST_LOG_ENTRY && formatVersion <= LOG_ENTRY;
  }
}
