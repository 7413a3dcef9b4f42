package dev.baton.protocol;

import java.util.Objects;

/** The format versions that this release reads and writes. */
public final class FormatVersions {
  public static final int LOG_ENTRY = 4;
  public static final int OLDEST_LOG_ENTRY = 3;
  public static final int STORED_STATE = 4;
  public static final int OLDEST_STORED_STATE = 3;

  /**
   * The versions that this release can write to other servers: in messages, log entries and copied
   * state. A server writes the one that the membership enables.
   */
  public static final FormatRange CLUSTER = new FormatRange(4, LOG_ENTRY);

  public static final FormatRange WORKER_PROTOCOL = new FormatRange(3, 4);

  /** The version in the JAR's manifest. */
  public static final String RELEASE =
      Objects.requireNonNullElse(
          FormatVersions.class.getPackage().getImplementationVersion(), "unknown");

  private FormatVersions() {}
}
