package dev.baton.server.routing;

/** The server's services on the peer transport. IDs below 64 belong to the journal. */
public final class ServiceIds {
  public static final int COMMAND = 64;
  public static final int QUERY = 65;
  public static final int NODE_STATUS = 66;
  public static final int RATE_BUDGET = 67;
  public static final int MEMBERSHIP = 68;
  public static final int PEER_SAMPLE = 69;
  public static final int DATA_LOSS = 75;

  private ServiceIds() {}
}
