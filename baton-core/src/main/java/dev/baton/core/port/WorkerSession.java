package dev.baton.core.port;

import dev.baton.protocol.Hello;
import dev.baton.protocol.ServerMessage;

/** One connection of a worker to this server. Sessions are compared by identity. */
public interface WorkerSession {
  Hello getHello();

  /** Returns the delay that the worker reported with its last pong. */
  default long getQueueingDelayMillis() {
    return 0;
  }

  /**
   * Queues {@code message} without blocking, from any thread. Messages other than histories arrive
   * in order, and if one is lost the session ends.
   */
  void sendMessage(ServerMessage message);
}
