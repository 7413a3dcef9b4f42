package dev.baton.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.core.state.StopLog;
import dev.baton.protocol.Query;
import java.util.ArrayList;
import java.util.List;

/** The stale queries for stopped tasks that wait for a stop. Each server has at most one open. */
final class HeldQueries {
  /** Shorter than the delay after which a router repeats a query at another replica. */
  private static final long MAX_HOLD_NANOS = MILLISECONDS.toNanos(300);

  private record HeldQuery(Query query, long heldAtNanos, Runnable answer) {}

  private final List<HeldQuery> queries = new ArrayList<>();

  /** Returns false if {@code query} must be answered now. */
  boolean tryHold(Query query, StopLog stops, long nowNanos, Runnable answer) {
    return query.getAllowStale()
        && stops.isUnchanged(query.getGetStops())
        && queries.add(new HeldQuery(query, nowNanos, answer));
  }

  void answerDueQueries(StopLog stops, long nowNanos) {
    for (int index = queries.size() - 1; index >= 0; index--) {
      HeldQuery held = queries.get(index);
      if (!stops.isUnchanged(held.query().getGetStops())
          || nowNanos - held.heldAtNanos() >= MAX_HOLD_NANOS) {
        queries.remove(index).answer().run();
      }
    }
  }
}
