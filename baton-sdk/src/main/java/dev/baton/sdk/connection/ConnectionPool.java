package dev.baton.sdk.connection;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.baton.protocol.Hello;
import dev.baton.protocol.Welcome;
import dev.baton.sdk.ClusterEndpoint;
import dev.baton.sdk.runtime.TaskRuntime;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one connection with each configured server and each server that a Welcome names. */
public final class ConnectionPool implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ConnectionPool.class);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

  private final ClusterEndpoint endpoint;
  private final Hello hello;
  private final TaskRuntime runtime;
  private final Map<URI, ServerConnection> connectionsByUrl = new LinkedHashMap<>();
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
              listener ->
                  new SocketSession(
                      new WebSocketConnector(url, endpoint), hello, runtime, listener),
              this::reconcileConnections);
      connectionsByUrl.put(url, connection);
      connection.start();
    }
  }

  /**
   * Servers may disagree on a node's URL. A node keeps one established session, preferably at a
   * configured URL. Without one, every URL that is advertised for it or has reached it is tried.
   */
  private Set<URI> listServerUrls() {
    SetMultimap<String, String> urlsByNodeName = HashMultimap.create();
    Map<String, URI> establishedUrlsByNodeName = new HashMap<>();
    connectionsByUrl.forEach(
        (url, connection) -> {
          Welcome welcome = connection.getWelcome();
          if (welcome != null) {
            welcome.getServerUrlsMap().forEach(urlsByNodeName::put);
            if (endpoint.getServerUrls().contains(url)
                || !establishedUrlsByNodeName.containsKey(welcome.getNodeName())) {
              establishedUrlsByNodeName.put(welcome.getNodeName(), url);
            }
          }
        });
    Set<URI> serverUrls = new HashSet<>(endpoint.getServerUrls());
    connectionsByUrl.forEach(
        (url, connection) -> {
          if (establishedUrlsByNodeName.isEmpty()) {
            serverUrls.add(url); // No server says which nodes still exist.
          } else if (urlsByNodeName.containsKey(connection.getLastNodeName())) {
            urlsByNodeName.put(connection.getLastNodeName(), url.toString());
          }
        });
    urlsByNodeName.forEach(
        (nodeName, url) -> {
          URI establishedUrl = establishedUrlsByNodeName.get(nodeName);
          try {
            serverUrls.add(
                establishedUrl != null ? establishedUrl : ClusterEndpoint.parseServerUrl(url));
          } catch (IllegalArgumentException e) {
            logger.warn("Cannot connect to node {}: {}", nodeName, e.getMessage());
          }
        });
    return serverUrls;
  }
}
