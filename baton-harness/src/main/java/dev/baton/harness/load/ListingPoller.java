package dev.baton.harness.load;

import dev.baton.harness.client.TaskClient;
import dev.baton.harness.client.TaskClient.EffectPage;
import dev.baton.harness.client.TaskClient.Reply;
import dev.baton.harness.client.TaskClient.UnresolvedEffect;
import dev.baton.harness.load.RequestSender.RetryPolicy;
import dev.baton.harness.record.Event;
import dev.baton.harness.record.Event.ListingChanged;
import dev.baton.harness.record.Event.ListingRead;
import dev.baton.harness.workload.CallId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Polls the unresolved effects, records changes, and shows lasting entries to the operator. */
final class ListingPoller {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final GeneratorThread thread;
  private final TaskClient client;
  private final RequestSender sender;
  private final Consumer<Event> recorder;
  private final SimulatedOperator operator;
  private final Duration operatorDelay;
  private final LoadShare share;
  private final Map<CallId, Long> listedNanosByCall = new HashMap<>();
  private final Set<CallId> reviewedCalls = new HashSet<>();
  private final Set<CallId> callsOfCurrentPoll = new HashSet<>();
  private boolean pollIncomplete;

  ListingPoller(
      GeneratorThread thread,
      TaskClient client,
      RequestSender sender,
      Consumer<Event> recorder,
      SimulatedOperator operator,
      Duration operatorDelay,
      LoadShare share) {
    this.thread = thread;
    this.client = client;
    this.sender = sender;
    this.recorder = recorder;
    this.operator = operator;
    this.operatorDelay = operatorDelay;
    this.share = share;
  }

  int getListedCount() {
    return listedNanosByCall.size();
  }

  void startPoll() {
    callsOfCurrentPoll.clear();
    pollIncomplete = false;
    readPage(null);
  }

  private void readPage(@Nullable String pageToken) {
    sender.sendRead(
        client.listUnresolvedEffects(pageToken),
        sender.pickAvailableRegion(),
        RetryPolicy.EACH_REGION_ONCE,
        attempt -> handlePage(attempt.reply()));
  }

  private void handlePage(Reply<EffectPage> reply) {
    EffectPage page = reply.value();
    if (page != null) {
      page.effects().forEach(effect -> handleEffect(effect, reply.receivedNanos()));
      pollIncomplete |= page.incomplete();
      if (page.nextPageToken() != null) {
        readPage(page.nextPageToken());
        return;
      }
      if (!pollIncomplete) {
        finishPoll(reply.receivedNanos());
      }
    }
    thread.schedule(POLL_INTERVAL, this::startPoll);
  }

  private void handleEffect(UnresolvedEffect effect, long nowNanos) {
    CallId call = effect.call();
    callsOfCurrentPoll.add(call);
    if (!share.ownsTask(call.taskIndex())) {
      return;
    }
    Long listedNanos = listedNanosByCall.putIfAbsent(call, nowNanos);
    if (listedNanos == null) {
      recorder.accept(
          new ListingChanged(call.taskIndex(), call.stepIndex(), nowNanos, true, effect.reason()));
    } else if (nowNanos - listedNanos >= operatorDelay.toNanos()
        && !reviewedCalls.contains(call)
        && operator.tryReviewEffect(effect)) {
      reviewedCalls.add(call);
    }
  }

  private void finishPoll(long nowNanos) {
    for (CallId call : List.copyOf(listedNanosByCall.keySet())) {
      if (!callsOfCurrentPoll.contains(call)) {
        listedNanosByCall.remove(call);
        reviewedCalls.remove(call);
        recorder.accept(
            new ListingChanged(call.taskIndex(), call.stepIndex(), nowNanos, false, ""));
      }
    }
    recorder.accept(new ListingRead(nowNanos, callsOfCurrentPoll.size()));
  }
}
