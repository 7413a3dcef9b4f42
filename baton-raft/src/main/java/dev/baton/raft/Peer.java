package dev.baton.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The link to one other server: its failure detector, and the batch of messages for it.
 *
 * <p>A heartbeat renews all of a server's claims at once, so an idle shard sends nothing. Nothing
 * here affects safety.
 */
final class Peer {
  enum Health {
    ALIVE,
    SUSPECTED,
    FAILED
  }

  /** The longest pause that a peer is granted, as a multiple of the failure timeout. */
  private static final int MAX_PAUSE_FACTOR = 3;

  private static final long PAUSE_RETENTION_MILLIS = 60_000;

  /** The share of the timeouts that a regular peer gets. See journal/takeover.md. */
  private static final int REGULAR_TIMEOUT_PERCENT = 75;

  /** Covers the load of a takeover, which lengthens the pauses of the surviving servers. */
  private static final long FAILURE_RETENTION_MILLIS = 10_000;

  /** The caller's policy finds this server too slow to lead. */
  boolean isDistrusted;

  /** The caller knows that this server's host is alive, and that only its process is silent. */
  boolean isPaused;

  private final String name;
  private final ServerContext server;
  private final List<Message> messages = new ArrayList<>();
  private final Stopwatch sinceSend;
  private final Stopwatch sinceReceipt;

  /** Runs from the latest proof that the peer receives this server's envelopes. */
  private final Stopwatch sinceEcho;

  /** Runs from the end of the last silence that passed as a failure, and was only a pause. */
  private final Stopwatch sincePause;

  /** Runs from the end of the last silence of over half of a regular peer's failure timeout. */
  private final Stopwatch sinceLongSilence;

  /** Whether its envelopes have been punctual for a minute. It changes only at a receipt. */
  private boolean isRegular;

  private boolean hasPausedRepeatedly;
  private Health health = Health.ALIVE;
  private Envelope.Claims claims = new Envelope.Claims(0, Map.of());
  private long incarnation = -1;
  private long receivedSequence;
  private long echoedSequence;
  private long echoedClaimsVersion;
  private long sentClaimsVersion;

  Peer(String name, ServerContext server) {
    this.name = name;
    this.server = server;
    sinceSend = new Stopwatch(server);
    sincePause = new Stopwatch(server);
    sinceReceipt = Stopwatch.createStarted(server);
    sinceEcho = Stopwatch.createStarted(server);
    sinceLongSilence = Stopwatch.createStarted(server);
  }

  Health getHealth() {
    return health;
  }

  boolean hasFailed() {
    return health == Health.FAILED;
  }

  /** Returns whether the peer last stated that it leads or campaigns in {@code term}. */
  boolean hasClaim(int shard, long term) {
    Long claimedTerm = claims.termByShard().get(shard);
    return claimedTerm != null && claimedTerm == term;
  }

  void enqueueMessage(Message message) {
    messages.add(message);
  }

  /** Reads the header of {@code envelope}, and returns whether the health or a claim changed. */
  boolean recordEnvelope(Envelope envelope) {
    if (envelope.incarnation() == incarnation && envelope.sequence() <= receivedSequence) {
      return false;
    }
    if (envelope.incarnation() == incarnation) {
      recordSilence();
    }
    updateRegularity(/* hasRestarted= */ envelope.incarnation() != incarnation);
    incarnation = envelope.incarnation();
    receivedSequence = envelope.sequence();
    echoedClaimsVersion = envelope.echoedClaimsVersion();
    sinceReceipt.restart();
    if (envelope.echoedSequence() != echoedSequence) {
      echoedSequence = envelope.echoedSequence();
      sinceEcho.restart();
    }
    long previousVersion = claims.version();
    if (envelope.claims() != null) {
      claims = envelope.claims();
    }
    boolean hasHealthChanged = updateHealth();
    return hasHealthChanged || claims.version() != previousVersion;
  }

  /** Applies the timeouts, and returns whether the health changed. */
  boolean updateHealth() {
    Health previousHealth = health;
    if (isSilentFor(server.options.failureTimeoutMillis(), isPaused)) {
      health = Health.FAILED;
      server.sincePeerFailure.restart();
    } else {
      // A failed host can look paused for a moment, which must not delay the pre-votes.
      health =
          isSilentFor(server.options.suspicionTimeoutMillis(), /* isKnownPause= */ false)
              ? Health.SUSPECTED
              : Health.ALIVE;
    }
    return health != previousHealth;
  }

  /** Returns the next envelope, or null if there is nothing to send and no heartbeat is due. */
  @Nullable Envelope takeEnvelope(Envelope.Claims localClaims) {
    if (messages.isEmpty()
        && sentClaimsVersion == localClaims.version()
        && !sinceSend.isDue(server.options.heartbeatIntervalMillis())) {
      return null;
    }
    var envelope =
        new Envelope(
            server.name,
            name,
            server.incarnation,
            server.generateId(),
            receivedSequence,
            echoedClaimsVersion == localClaims.version() ? null : localClaims,
            claims.version(),
            List.copyOf(messages));
    messages.clear();
    sentClaimsVersion = localClaims.version();
    sinceSend.restart();
    return envelope;
  }

  private void recordSilence() {
    long timeoutMillis = server.options.failureTimeoutMillis();
    if (sinceReceipt.hasReached(timeoutMillis)
        && !sinceReceipt.hasReached(MAX_PAUSE_FACTOR * timeoutMillis)) {
      hasPausedRepeatedly = !sincePause.isDue(PAUSE_RETENTION_MILLIS);
      sincePause.restart();
    }
  }

  private void updateRegularity(boolean hasRestarted) {
    long timeoutMillis = shortenTimeout(server.options.failureTimeoutMillis());
    if (hasRestarted || sinceReceipt.hasReached(timeoutMillis / 2)) {
      sinceLongSilence.restart();
    }
    isRegular =
        sinceLongSilence.hasReached(PAUSE_RETENTION_MILLIS)
            && server.sincePeerFailure.isDue(FAILURE_RETENTION_MILLIS);
  }

  private static long shortenTimeout(long timeoutMillis) {
    return timeoutMillis * REGULAR_TIMEOUT_PERCENT / 100;
  }

  /**
   * An election costs about as much as such a pause, and its load causes the next one. See
   * journal/bugs/K49-elections.md.
   */
  private long getTimeoutExtensionMillis(boolean isKnownPause) {
    return isKnownPause || (hasPausedRepeatedly && !sincePause.isDue(PAUSE_RETENTION_MILLIS))
        ? (MAX_PAUSE_FACTOR - 1) * server.options.failureTimeoutMillis()
        : 0;
  }

  private boolean isSilentFor(long baseTimeoutMillis, boolean isKnownPause) {
    long timeoutMillis =
        isRegular && !isKnownPause
            ? shortenTimeout(baseTimeoutMillis)
            : baseTimeoutMillis + getTimeoutExtensionMillis(isKnownPause);
    // An echo suffers the jitter and loss of both directions, so its timeout is longer.
    return sinceReceipt.hasReached(timeoutMillis)
        || sinceEcho.hasReached(timeoutMillis + server.options.failureTimeoutMillis());
  }
}
