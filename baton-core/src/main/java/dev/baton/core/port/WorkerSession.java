package dev.baton.core.port;

import dev.baton.protocol.Hello;
import dev.baton.protocol.ServerMessage;

/** One connection of a worker to this server. Sessions are compared by identity. */
public interface WorkerSession {
  Hello getHello();

  /**
   * Queues {@code message} without blocking, from any thread. Messages arrive in order, and if one
   * is lost the session ends.
   */
  void sendMessage(ServerMessage message);
}
