package dev.baton.server.routing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One shard's pending requests, by the time at which each must be advanced. A request that only
 * waits is not visited, unless the routes of the shard change. Thread-safe.
 */
final class PendingRequests {
  /** All that the targets of a shard's requests depend on, apart from the time. */
  record Routes(@Nullable String leaderName, List<String> reachableNames, List<String> slowNames) {}

  /** A request's position in the queue. */
  record Entry(RoutedRequest<?> request, long dueNanos, long sequence) {}

  private static final Comparator<Entry> ORDER =
      (first, second) ->
          first.dueNanos == second.dueNanos
              ? Long.compare(first.sequence, second.sequence)
              : Long.signum(first.dueNanos - second.dueNanos);

  private final NavigableSet<Entry> entries = new TreeSet<>(ORDER);
  private long lastSequence;

  /** Null if a request may have been routed by other ones. */
  private @Nullable Routes lastRoutes;

  /** {@code leaderName} is the leader by which {@code request} was last routed. */
  synchronized Entry scheduleRequest(
      RoutedRequest<?> request,
      @Nullable Entry previous,
      long dueNanos,
      @Nullable String leaderName) {
    removeEntry(previous);
    if (lastRoutes != null && !Objects.equals(leaderName, lastRoutes.leaderName())) {
      lastRoutes = null;
    }
    var entry = new Entry(request, dueNanos, ++lastSequence);
    entries.add(entry);
    return entry;
  }

  synchronized void removeEntry(@Nullable Entry entry) {
    if (entry != null) {
      entries.remove(entry);
    }
  }

  /** Returns whether a request is pending. If none is, the next one compares no older routes. */
  synchronized boolean hasRequests() {
    if (entries.isEmpty()) {
      lastRoutes = null;
    }
    return !entries.isEmpty();
  }

  /** Returns the requests that are due, which are all of them if {@code routes} have changed. */
  synchronized List<RoutedRequest<?>> listDueRequests(Routes routes, long nowNanos) {
    boolean hasChanged = !routes.equals(lastRoutes);
    lastRoutes = routes;
    List<RoutedRequest<?>> requests = new ArrayList<>();
    for (Entry entry : entries) {
      if (!hasChanged && entry.dueNanos() - nowNanos > 0) {
        break;
      }
      requests.add(entry.request());
    }
    return requests;
  }
}
