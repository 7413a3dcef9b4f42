package dev.baton.server.routing;

/** The server's services on the peer transport. IDs below 64 belong to the journal. */
public final class ServiceIds {
  public static final int COMMAND = 64;
  public static final int QUERY = 65;
  public static final int NODE_STATUS = 66;
  public static final int RATE_BUDGET = 67;
  public static final int MEMBERSHIP = 68;
<<<<<<< HEAD
  public static final int PEER_SAMPLE = 69;
  public static final int DATA_LOSS = 75;
||||||| 866e7f8
=======
  public static final int SAMPLE = 69;
  public static final int ACCEPT_LOSS = 70;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6

  private ServiceIds() {}
}
