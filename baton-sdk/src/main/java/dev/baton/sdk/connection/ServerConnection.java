package dev.baton.sdk.connection;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.protocol.Welcome;
import dev.baton.sdk.ClusterEndpoint;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a session with one server, on its own thread, until it is drained. */
final class ServerConnection {
  private static final Logger logger = LoggerFactory.getLogger(ServerConnection.class);

  /** The connect timeout detects a lost server, so this one can wait for an overloaded server. */
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(15);

  private static final long MIN_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 1_000;

  private final URI serverUrl;
  private final ClusterEndpoint endpoint;
  private final Function<Consumer<Welcome>, SocketSession> sessionFactory;
  private final Runnable sessionListener;
  private final Thread thread;
  private @Nullable SocketSession session;
  private volatile @Nullable Welcome welcome;
  private volatile String lastNodeName = "";
  private volatile boolean draining;

  ServerConnection(
      URI serverUrl,
      ClusterEndpoint endpoint,
      Function<Consumer<Welcome>, SocketSession> sessionFactory,
      Runnable sessionListener) {
    this.serverUrl = serverUrl;
    this.endpoint = endpoint;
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
      thread.interrupt();
    }
  }

  /** Waits for the drain until {@code deadlineNanos}, then disconnects. */
  void close(long deadlineNanos) {
    Uninterruptibles.joinUninterruptibly(
        thread, Duration.ofNanos(deadlineNanos - System.nanoTime()));
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void runSessions() {
    // The direct executor dispatches messages on the selector thread, without a handoff.
    HttpClient httpClient = endpoint.createHttpClientBuilder().executor(Runnable::run).build();
    try {
      long backoffMillis = MIN_BACKOFF_MILLIS;
      String previousCause = "";
      while (!draining) {
        String cause = runSession(httpClient);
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
      httpClient.shutdownNow();
    }
  }

  /** Returns why the session ended or could not be opened. */
  private String runSession(HttpClient httpClient) throws InterruptedException {
    WebSocket.Builder builder = httpClient.newWebSocketBuilder().connectTimeout(HANDSHAKE_TIMEOUT);
    endpoint.getHeaders().forEach(builder::header);
    URI socketUrl = URI.create(serverUrl.toString().replaceFirst("^http", "ws") + "/v1/worker");
    try (SocketSession newSession = createSession()) {
      WebSocket socket = builder.buildAsync(socketUrl, newSession).get();
      try {
        return newSession.runWriter(socket);
      } finally {
        socket.abort();
      }

    } catch (ExecutionException e) {
      return e.getCause() instanceof WebSocketHandshakeException refusal
          ? describeRefusal(refusal)
          : String.valueOf(e.getCause());
    }
  }

  private synchronized SocketSession createSession() {
    session = sessionFactory.apply(this::handleWelcome);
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

  private static String describeRefusal(WebSocketHandshakeException refusal) {
    int statusCode = refusal.getResponse().statusCode();
    boolean isUnauthorized = statusCode == 401 || statusCode == 403;
    return "HTTP status "
        + statusCode
        + (isUnauthorized ? "; a token with the worker role is required" : "");
  }
}
