package dev.baton.sdk.connection;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.protocol.Welcome;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a session with one server, on its own thread, until it is drained. */
final class ServerConnection {
  private static final Logger logger = LoggerFactory.getLogger(ServerConnection.class);

  private static final long MIN_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 1_000;

  private final URI serverUrl;
  private final Function<Consumer<Welcome>, SocketSession> sessionFactory;
  private final Runnable sessionListener;
  private final Thread thread;
  private @Nullable SocketSession session;
  private volatile @Nullable Welcome welcome;
  private volatile String lastNodeName = "";
  private volatile boolean draining;

  ServerConnection(
      URI serverUrl,
      Function<Consumer<Welcome>, SocketSession> sessionFactory,
      Runnable sessionListener) {
    this.serverUrl = serverUrl;
    this.sessionFactory = sessionFactory;
    this.sessionListener = sessionListener;
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("baton-session-" + serverUrl.getAuthority())
            .unstarted(this::runSessions);
  }

  void start() {
    thread.start();
  }

  /** Returns null unless a session is established. */
  @Nullable Welcome getWelcome() {
    return welcome;
  }

  /** Returns the node that this URL last reached, or an empty string. */
  String getLastNodeName() {
    return lastNodeName;
  }

  /** Asks the server to move the session's tasks and close it. No new session follows. */
  synchronized void requestDrain() {
    draining = true;
    if (session != null && welcome != null) {
      session.requestDrain();
    } else {
      disconnect();
    }
  }

  private synchronized void disconnect() {
    thread.interrupt();
    if (session != null) {
      session.disconnect();
    }
  }

  /** Waits for the drain until {@code deadlineNanos}, then disconnects. */
  void close(long deadlineNanos) {
    Uninterruptibles.joinUninterruptibly(
        thread, Duration.ofNanos(deadlineNanos - System.nanoTime()));
    disconnect();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void runSessions() {
    try {
      long backoffMillis = MIN_BACKOFF_MILLIS;
      String previousCause = "";
      while (!draining) {
        String cause = runSession();
        boolean wasEstablished = welcome != null;
        welcome = null;
        if (draining) {
          return;
        }
        if (wasEstablished || !cause.equals(previousCause)) {
          logger.warn("No session with {}, retrying: {}", serverUrl, cause);
        }
        if (wasEstablished) {
          sessionListener.run();
        }
        previousCause = cause;
        backoffMillis =
            wasEstablished ? MIN_BACKOFF_MILLIS : Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
        Thread.sleep(ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      welcome = null;
    }
  }

  /** Returns why the session ended or could not be opened. */
  private String runSession() {
    try (SocketSession newSession = createSession()) {
      return newSession.runReader();
    }
  }

  private synchronized SocketSession createSession() {
    session = sessionFactory.apply(this::handleWelcome);
    if (draining) {
      session.disconnect();
    }
    return session;
  }

  private void handleWelcome(Welcome message) {
    if (welcome == null) {
      logger.info("Connected to node {} at {}", message.getNodeName(), serverUrl);
    }
    lastNodeName = message.getNodeName();
    welcome = message;
    sessionListener.run();
  }
}
