package dev.baton.sdk.connection;

import static java.util.Objects.requireNonNull;

import dev.baton.protocol.Hello;
import dev.baton.protocol.Welcome;
import dev.baton.sdk.ClusterEndpoint;
import dev.baton.sdk.runtime.TaskRuntime;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Keeps one connection with each configured server and each server that a Welcome names. */
public final class ConnectionPool implements AutoCloseable {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

  private final ClusterEndpoint endpoint;
  private final Hello hello;
  private final TaskRuntime runtime;
  private final Map<URI, ServerConnection> connectionsByUrl = new HashMap<>();
  private boolean closed;

  public ConnectionPool(ClusterEndpoint endpoint, Hello hello, TaskRuntime runtime) {
    this.endpoint = endpoint;
    this.hello = hello;
    this.runtime = runtime;
  }

  public void start() {
    reconcileConnections();
  }

  public synchronized int getSessionCount() {
    return (int)
        connectionsByUrl.values().stream()
            .filter(connection -> connection.getWelcome() != null)
            .count();
  }

  /** Drains all sessions in parallel. */
  @Override
  public void close() {
    List<ServerConnection> connections;
    synchronized (this) {
      closed = true;
      connections = List.copyOf(connectionsByUrl.values());
    }
    long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    connections.forEach(ServerConnection::requestDrain);
    connections.forEach(connection -> connection.close(deadlineNanos));
  }

  private synchronized void reconcileConnections() {
    if (closed) {
      return;
    }
    Set<URI> serverUrls = listServerUrls();
    for (URI url : List.copyOf(connectionsByUrl.keySet())) {
      if (!serverUrls.remove(url)) {
        requireNonNull(connectionsByUrl.remove(url)).requestDrain();
      }
    }
    for (URI url : serverUrls) {
      var connection =
          new ServerConnection(
              url,
              endpoint,
              listener -> new SocketSession(hello, runtime, listener),
              this::reconcileConnections);
      connectionsByUrl.put(url, connection);
      connection.start();
    }
  }

  /** A node that is reached through a configured URL is not also reached through its own. */
  private Set<URI> listServerUrls() {
    Map<String, String> urlsByNodeName = new HashMap<>();
    Set<String> configuredNodeNames = new HashSet<>();
    connectionsByUrl.forEach(
        (url, connection) -> {
          Welcome welcome = connection.getWelcome();
          if (welcome != null) {
            urlsByNodeName.putAll(welcome.getServerUrlsMap());
            if (endpoint.getServerUrls().contains(url)) {
              configuredNodeNames.add(welcome.getNodeName());
            }
          }
        });
    urlsByNodeName.keySet().removeAll(configuredNodeNames);
    Set<URI> serverUrls = new HashSet<>(endpoint.getServerUrls());
    urlsByNodeName.values().forEach(url -> serverUrls.add(ClusterEndpoint.parseServerUrl(url)));
    return serverUrls;
  }
}
