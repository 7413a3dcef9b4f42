package dev.baton.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.core.port.SendPermit;
import dev.baton.gateway.limit.ReplyMemory;
import dev.baton.gateway.spi.OutboundRequest;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Sends requests to one endpoint. It never retries and never follows a redirect. Its callers bound
 * the number of open requests. Public methods are thread-safe.
 */
public final class HttpSender {
  private static final long TICK_MILLIS = 100;
  private static final long HOLD_RETRY_MILLIS = 3;
  private static final long QUEUE_TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final long SATURATED_WAIT_NANOS = SECONDS.toNanos(1);
  private static final long PAUSE_THRESHOLD_NANOS = MILLISECONDS.toNanos(500);

  /** Bounds the time between the permit check of a request and its socket write. */
  private static final int MAX_REQUESTS_PER_FLUSH = 16;

  private final EventLoop eventLoop;
  private final ConnectionPool pool;
  private final Deque<Exchange> queue = new ArrayDeque<>();
  private final AtomicInteger openRequestCount = new AtomicInteger();
  private boolean dispatchScheduled;
  private boolean tickScheduled;
  private volatile boolean saturated;
  private volatile boolean probingEnabled = true;

  public HttpSender(EventLoop eventLoop, Endpoint endpoint) {
    this.eventLoop = eventLoop;
    pool = new ConnectionPool(eventLoop, endpoint, this::scheduleDispatch);
  }

  /**
   * Runs {@code task}, which builds a request for this sender, on the event loop. It counts as an
   * open request while it is queued.
   */
  public void prepareRequest(Runnable task) {
    openRequestCount.incrementAndGet();
    eventLoop.execute(
        () -> {
          openRequestCount.decrementAndGet();
          task.run();
        });
  }

  /** Writes {@code request} at most once, directly after {@code permit} has allowed it. */
  public void sendRequest(
      OutboundRequest request,
      SendPermit permit,
      ReplyMemory.Quota quota,
      Consumer<ExchangeResult> callback) {
    if (!eventLoop.inEventLoop()) {
      eventLoop.execute(() -> sendRequest(request, permit, quota, callback));
      return;
    }
    openRequestCount.incrementAndGet();
    Consumer<ExchangeResult> countingCallback =
        result -> {
          openRequestCount.decrementAndGet();
          callback.accept(result);
        };
    queue.add(new Exchange(request, permit, countingCallback, quota));
    scheduleDispatch();
    scheduleTick();
  }

  /** Returns false from a failed connection attempt or PING until the endpoint answers again. */
  public boolean isReachable() {
    return pool.isReachable();
  }

  /** Returns whether an open connection has read data in the last second. */
  public boolean isResponding() {
    return pool.isResponding();
  }

  /** See {@link RoundTripMeter#findRoundTripMillis}. */
  public OptionalLong findRoundTripMillis() {
    return pool.findRoundTripMillis();
  }

  /** Connects without a request, unless the endpoint is responding. */
  public void probeEndpoint() {
    eventLoop.execute(
        () -> {
          if (!pool.isResponding()) {
            pool.openProbeConnection(System.nanoTime());
            scheduleTick();
          }
        });
  }

  int getRequestsPerConnection() {
    return pool.getExchangesPerConnection();
  }

  int getOpenRequestCount() {
    return openRequestCount.get();
  }

  /** Returns whether a further request would wait for the end of an open one. */
  boolean isFull() {
    return openRequestCount.get() >= pool.getMaxExchangeCount();
  }

  /** Returns whether a request has been waiting for a connection for over a second. */
  boolean isSaturated() {
    return saturated;
  }

  /**
   * Lets the sender become garbage once its requests have finished and its connections are idle.
   */
  public void stopProbing() {
    probingEnabled = false;
  }

  /** Reports every request that has not been written as not sent. */
  public void cancelQueuedRequests(String reason) {
    eventLoop.execute(() -> failQueue(reason));
  }

  // Dispatch is a separate task, so that the requests of one log entry share a write, and so that a
  // GOAWAY or a close that has already arrived is processed first.
  private void scheduleDispatch() {
    if (!dispatchScheduled && !queue.isEmpty()) {
      dispatchScheduled = true;
      eventLoop.execute(this::dispatchQueue);
    }
  }

  private void dispatchQueue() {
    Deque<Exchange> held = new ArrayDeque<>();
    while (!queue.isEmpty()) {
      long nowNanos = System.nanoTime();
      HttpConnection connection = pool.findWritableConnection(nowNanos);
      if (connection != null) {
        writeBatch(connection, held, nowNanos);
      } else if (pool.isReachable()) {
        pool.openConnections(queue.size(), nowNanos);
        break;
      } else {
        failQueue("connect_failed");
      }
    }
    saturated =
        !queue.isEmpty() && queue.getFirst().getWaitNanos(System.nanoTime()) > SATURATED_WAIT_NANOS;
    dispatchScheduled = !held.isEmpty();
    if (dispatchScheduled) {
      held.reversed().forEach(queue::addFirst);
      var _ = eventLoop.schedule(this::dispatchQueue, HOLD_RETRY_MILLIS, MILLISECONDS);
    }
  }

  private void writeBatch(HttpConnection connection, Deque<Exchange> held, long nowNanos) {
    int writtenCount = 0;
    while (writtenCount < MAX_REQUESTS_PER_FLUSH
        && !queue.isEmpty()
        && connection.canSend(nowNanos)) {
      Exchange exchange = queue.removeFirst();
      switch (exchange.tryConsumePermit()) {
        case SEND -> {
          connection.writeRequest(exchange, nowNanos);
          writtenCount++;
        }
        case HOLD -> held.add(exchange);
        case DROP -> exchange.finishWith(new ExchangeResult.NotSent(SendPermit.REVOCATION_REASON));
      }
    }
    connection.channel.flush();
  }

  private void failQueue(String reason) {
    while (!queue.isEmpty()) {
      queue.removeFirst().finishWith(new ExchangeResult.NotSent(reason));
    }
  }

  private void scheduleTick() {
    if (!tickScheduled) {
      tickScheduled = true;
      long scheduledAtNanos = System.nanoTime();
      var _ = eventLoop.schedule(() -> runTick(scheduledAtNanos), TICK_MILLIS, MILLISECONDS);
    }
  }

  private void runTick(long scheduledAtNanos) {
    long nowNanos = System.nanoTime();
    tickScheduled = false;
    if ((probingEnabled && !pool.isReachable()) || !queue.isEmpty() || !pool.isEmpty()) {
      scheduleTick();
    }
    // After a process pause, timers run before the sockets are read. A timeout would then discard
    // a reply that has already arrived.
    if (nowNanos - scheduledAtNanos < PAUSE_THRESHOLD_NANOS) {
      pool.enforceTimeouts(nowNanos);
    }
    while (!queue.isEmpty() && queue.getFirst().getWaitNanos(nowNanos) > QUEUE_TIMEOUT_NANOS) {
      queue.removeFirst().finishWith(new ExchangeResult.NotSent("queue_timeout"));
    }
    if (queue.isEmpty()) {
      saturated = false;
    }
    if (probingEnabled) {
      pool.probeIfSilent(nowNanos);
    }
    scheduleDispatch();
  }
}
