package dev.baton.protocol;

/** The format versions that this release reads and writes. */
public final class FormatVersions {
  public static final int LOG_ENTRY = 3;
  public static final int STORED_STATE = 3;
  public static final int WORKER_PROTOCOL = 3;

  private FormatVersions() {}
}
