package dev.baton.core.port;

import dev.baton.protocol.Hello;
import dev.baton.protocol.ServerMessage;
import org.jspecify.annotations.Nullable;

/** One connection of a worker to this server. Sessions are compared by identity. */
public interface WorkerSession {
  Hello getHello();

  /** Returns whether the worker is stopping. It runs its groups until they have moved. */
  default boolean isDraining() {
    return false;
  }

  /** Returns the delay that the worker reported with its last pong. */
  default long getQueueingDelayMillis() {
    return 0;
  }

  /** Returns the current round trip of a ping, which rises while none is answered. */
  default long getPingDelayMillis() {
    return 0;
  }

  /** Returns how long a notification takes to reach its task and to be answered. */
  default long getDelayMillis() {
    return getPingDelayMillis() + getQueueingDelayMillis();
  }

  /**
   * Reserves the server's memory for reading a history and passing it to {@link #sendMessage}.
   * Returns the action that releases it, or null if earlier histories must be sent first.
   */
  default @Nullable Runnable tryReserveLoad(long historyBytes) {
    return () -> {};
  }

  /**
   * Queues {@code message} without blocking, from any thread. Messages other than histories arrive
   * in order, and if one is lost the session ends.
   */
  void sendMessage(ServerMessage message);
}
