package dev.baton.replica.raft;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The servers to which a decision of the policy applies until its deadline. */
final class ExpiringNames {
  private final Map<String, Long> deadlineMillisByName = new HashMap<>();
  private final LongSupplier clockMillis;

  ExpiringNames() {
    this(RaftLoop::getNowMillis);
  }

  ExpiringNames(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
  }

  /** Sets or replaces the deadline of {@code name}, and returns whether it had none. */
  boolean addName(String name, Duration duration) {
    return deadlineMillisByName.put(name, clockMillis.getAsLong() + duration.toMillis()) == null;
  }

  boolean containsName(String name) {
    return deadlineMillisByName.containsKey(name);
  }

  void removeExpiredNames(Consumer<String> listener) {
    for (var entries = deadlineMillisByName.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<String, Long> entry = entries.next();
      if (clockMillis.getAsLong() >= entry.getValue()) {
        listener.accept(entry.getKey());
        entries.remove();
      }
    }
  }
}
