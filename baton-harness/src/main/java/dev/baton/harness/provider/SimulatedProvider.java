package dev.baton.harness.provider;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.harness.provider.KeyTable.KeyRecord;
import dev.baton.harness.record.Event.Disposition;
import dev.baton.harness.record.Event.QueryAnswer;
import dev.baton.harness.workload.CallId;
import dev.baton.harness.workload.PayloadTemplate;
import dev.baton.harness.workload.ProviderSettings;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The decisions of one provider, without I/O or a clock. It is thread-safe. */
final class SimulatedProvider {
  /** What the provider does with an arrival, and when it replies. */
  record CallResult(
      Disposition disposition, int statusCode, long receipt, long replyNanos, boolean replyLost) {}

  /** The state of a key. The status code and receipt are those of a completed call. */
  record KeyState(QueryAnswer answer, CallId call, int statusCode, long receipt) {
    KeyState(QueryAnswer answer) {
      this(answer, CallId.UNPLANNED, 0, 0);
    }
  }

  private final ProviderSettings settings;
  private final KeyTable keys;
  private final PayloadTemplate replyTemplate;
  private final LongArrayFIFOQueue recentQueryNanos = new LongArrayFIFOQueue();
  private volatile ProviderCondition condition = ProviderCondition.HEALTHY;

  SimulatedProvider(ProviderSettings settings) {
    this.settings = settings;
    this.keys = new KeyTable(settings.keyRetention());
    this.replyTemplate = new PayloadTemplate(settings.replyBytes());
  }

  ProviderSettings getSettings() {
    return settings;
  }

  void setCondition(ProviderCondition condition) {
    this.condition = condition;
  }

  int getReplyBytes() {
    return replyTemplate.getPayloadBytes();
  }

  byte[] createReplyBody(long receipt) {
    return replyTemplate.createPayload(receipt);
  }

  CallResult handleCall(CallId call, long keyHash, long nowNanos, RandomGenerator random) {
    if (condition == ProviderCondition.THROTTLED) {
      return rejectCall(429, nowNanos);
    }
    if (condition == ProviderCondition.DOWN
        || random.nextDouble() < settings.unavailableFraction()) {
      return rejectCall(503, nowNanos);
    }
    var candidate =
        new KeyRecord(
            call.taskIndex(),
            (short) call.stepIndex(),
            (short) (random.nextDouble() < settings.declineFraction() ? 402 : 200),
            nowNanos + drawLatencyNanos(random));
    KeyRecord stored = keys.putIfAbsent(keyHash, candidate, nowNanos);
    if (stored != null && stored.isTombstone()) {
      return rejectCall(503, nowNanos);
    }
    KeyRecord result = candidate;
    Disposition disposition = Disposition.APPLIED;
    if (stored != null && settings.deduplicates()) {
      result = stored;
      disposition = Disposition.DEDUPLICATED;
    }
    return new CallResult(
        disposition,
        result.statusCode(),
        result.computeReceipt(keyHash),
        Math.max(nowNanos, result.completionNanos()),
        random.nextDouble() < settings.lostReplyFraction());
  }

  KeyState handleStatusQuery(long keyHash, long nowNanos) {
    if (condition == ProviderCondition.DOWN || condition == ProviderCondition.THROTTLED) {
      return new KeyState(QueryAnswer.UNAVAILABLE);
    }
    if (!tryAdmitQuery(nowNanos)) {
      return new KeyState(QueryAnswer.OVER_CAP);
    }
    return describeKey(keyHash, keys.findRecord(keyHash, nowNanos), nowNanos);
  }

  /**
   * Answers an operator's inquiry, which has no cap. An unknown key gets a tombstone, so that "not
   * found" stays true even if an attempt is still on its way.
   */
  KeyState handleInquiry(long keyHash, long nowNanos) {
    KeyRecord stored = keys.putIfAbsent(keyHash, KeyRecord.createTombstone(nowNanos), nowNanos);
    return describeKey(keyHash, stored, nowNanos);
  }

  private static KeyState describeKey(long keyHash, @Nullable KeyRecord stored, long nowNanos) {
    if (stored == null || stored.isTombstone()) {
      return new KeyState(QueryAnswer.NOT_FOUND);
    }
    return new KeyState(
        nowNanos < stored.completionNanos() ? QueryAnswer.IN_PROGRESS : QueryAnswer.COMPLETED,
        new CallId(stored.taskIndex(), stored.stepIndex()),
        stored.statusCode(),
        stored.computeReceipt(keyHash));
  }

  private static CallResult rejectCall(int statusCode, long nowNanos) {
    return new CallResult(Disposition.REJECTED, statusCode, 0, nowNanos, false);
  }

  /** Enforces the cap over a sliding window of one second. */
  private synchronized boolean tryAdmitQuery(long nowNanos) {
    while (!recentQueryNanos.isEmpty()
        && nowNanos - recentQueryNanos.firstLong() >= SECONDS.toNanos(1)) {
      recentQueryNanos.dequeueLong();
    }
    if (recentQueryNanos.size() >= settings.statusQueriesPerSecond()) {
      return false;
    }
    recentQueryNanos.enqueue(nowNanos);
    return true;
  }

  private long drawLatencyNanos(RandomGenerator random) {
    long maxNanos = settings.maxLatency().toNanos();
    if (condition == ProviderCondition.SLOW) {
      return maxNanos;
    }
    double sigma = settings.latencySigma();
    double factor = Math.exp(sigma * random.nextGaussian() - sigma * sigma / 2);
    return Math.min(maxNanos, (long) (settings.meanLatency().toNanos() * factor));
  }
}
