package dev.baton.server.http.endpoint;

import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.baton.protocol.GetStops;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.StopPage;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.routing.ShardRouter;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Tells this server's waiting requests when their tasks in one shard may have stopped. It has one
 * query open while any request waits, whatever their number. Thread-safe.
 */
final class StopWatcher {
  /** A query in each interval needs a quorum, so a server that is cut off ends its waits. */
  private static final long QUORUM_CHECK_INTERVAL_NANOS = SECONDS.toNanos(1);

  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(200, MILLISECONDS);

  /** Spreads the reads of all subscribers after a gap. */
  private static final int GAP_DELAY_MILLIS_PER_SUBSCRIBER = 5;

  /** Its methods are called on any thread, with a lock, and must not block. */
  interface Subscriber {
    /**
     * A linearizable read after {@code delayMillis} sees every stop of the task but those that
     * cause a later call. The first call comes soon after the subscription.
     */
    void scheduleCheck(long delayMillis);

    void fail(ApiException failure);
  }

  private final ShardRouter router;
  private final int shard;
  private final SetMultimap<Integer, Subscriber> subscribersBySlot = HashMultimap.create(0, 1);
  private GetStops position = GetStops.getDefaultInstance();
  private boolean hasOpenQuery;
  private long quorumCheckNanos;

  StopWatcher(ShardRouter router, int shard) {
    this.router = router;
    this.shard = shard;
  }

  void addSubscriber(List<Integer> slots, Subscriber subscriber) {
    synchronized (this) {
      slots.forEach(slot -> subscribersBySlot.put(slot, subscriber));
      if (position.hasAfterIndex()) {
        subscriber.scheduleCheck(0);
      }
      if (hasOpenQuery) {
        return;
      }
      hasOpenQuery = true;
      quorumCheckNanos = System.nanoTime();
    }
    sendQuery();
  }

  synchronized void removeSubscriber(List<Integer> slots, Subscriber subscriber) {
    slots.forEach(slot -> subscribersBySlot.remove(slot, subscriber));
  }

  private void sendQuery() {
    Query.Builder query = Query.newBuilder();
    synchronized (this) {
      if (subscribersBySlot.isEmpty()) {
        hasOpenQuery = false;
        position = GetStops.getDefaultInstance();
        return;
      }
      boolean needsQuorum = System.nanoTime() - quorumCheckNanos >= QUORUM_CHECK_INTERVAL_NANOS;
      query.setAllowStale(!needsQuorum).setGetStops(position);
    }
    router.submitQuery(shard, query.build(), result -> handleResult(result, query.getAllowStale()));
  }

  private void handleResult(QueryResult result, boolean isStale) {
    if (result.getCode() == RESULT_CODE_OK) {
      applyPage(result.getStops(), isStale);
      sendQuery();
    } else {
      if (result.getCode() != RESULT_CODE_OVERLOADED) {
        failSubscribers(ShardClient.convertRefusal(result.getCode(), result.getMessage()));
      }
      RETRY_EXECUTOR.execute(this::sendQuery);
    }
  }

  private synchronized void applyPage(StopPage page, boolean isStale) {
    if (!isStale) {
      quorumCheckNanos = System.nanoTime();
    }
    if (page.getHasGap() || !position.hasAfterIndex()) {
      long maxDelayMillis =
          page.getHasGap() ? (long) GAP_DELAY_MILLIS_PER_SUBSCRIBER * subscribersBySlot.size() : 0;
      for (Subscriber subscriber : Set.copyOf(subscribersBySlot.values())) {
        subscriber.scheduleCheck(ThreadLocalRandom.current().nextLong(maxDelayMillis + 1));
      }
    } else {
      for (int taskSlot : page.getTaskSlotsList()) {
        subscribersBySlot.get(taskSlot).forEach(subscriber -> subscriber.scheduleCheck(0));
      }
    }
    position = GetStops.newBuilder().setAfterIndex(page.getLastIndex()).build();
  }

  private synchronized void failSubscribers(ApiException failure) {
    subscribersBySlot.values().forEach(subscriber -> subscriber.fail(failure));
    subscribersBySlot.clear();
  }
}
