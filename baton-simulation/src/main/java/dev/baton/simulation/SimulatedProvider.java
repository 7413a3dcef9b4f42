package dev.baton.simulation;

import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_DECLINED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_DECLINED_STORED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_APPLIED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static dev.baton.protocol.Outcome.OUTCOME_DECLINED;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.baton.core.port.ProviderCall;
import dev.baton.core.port.ProviderPolicy;
import dev.baton.core.port.ReconciliationStrategy;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.StepResult;
import dev.baton.simulation.raft.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A provider that counts how often each step takes effect. A step is identified by its path. */
final class SimulatedProvider {
  private static final Duration KEY_RETENTION = Duration.ofSeconds(10);

  /** Within the margin that Baton keeps of {@link #KEY_RETENTION}. */
  private static final int MAX_DEDUPLICATED_DELIVERY_MILLIS = 400;

  /** Within the request timeout and the kernel's retransmission. */
  private static final int MAX_RETRANSMITTED_DELIVERY_MILLIS = 13_500;

  private static final int MAX_FROZEN_DELIVERY_MILLIS = 20_000;

  enum Kind {
    PLAIN(false, false),
    DEDUPLICATING(true, false),
    QUERYABLE(false, true),
    DEDUPLICATING_AND_QUERYABLE(true, true);

    private final boolean deduplicates;
    private final boolean hasStatusQuery;

    Kind(boolean deduplicates, boolean hasStatusQuery) {
      this.deduplicates = deduplicates;
      this.hasStatusQuery = hasStatusQuery;
    }
  }

  private record Application(Outcome outcome, long arrivedAtMillis, long completedAtMillis) {}

  private final Map<String, Application> applicationsByKey = new HashMap<>();
  private final Map<String, Outcome> outcomesByPath = new HashMap<>();
  private final Multiset<String> pathsInTransit = HashMultiset.create();
  private final Scheduler scheduler;
  private final Kind kind;
  private final boolean expiresKeys;
  private final boolean hasFrozenSenders;
  private final ProviderPolicy policy;

  SimulatedProvider(Scheduler scheduler, Kind kind, boolean expiresKeys) {
    this.scheduler = scheduler;
    this.kind = kind;
    this.expiresKeys = expiresKeys;
    hasFrozenSenders = scheduler.drawBoolean(0.3);
    policy =
        new ProviderPolicy(
            1,
            kind.deduplicates ? KEY_RETENTION : Duration.ZERO,
            kind.hasStatusQuery,
            scheduler.drawElement(List.of(ReconciliationStrategy.values())));
  }

  ProviderPolicy getPolicy() {
    return policy;
  }

  Outcome getOutcome(String path) {
    return outcomesByPath.getOrDefault(path, OUTCOME_NOT_APPLIED);
  }

  /** Returns whether a call can arrive after the deadline that Baton computes for it. */
  boolean hasFrozenSenders() {
    return hasFrozenSenders;
  }

  boolean isInTransit(String path) {
    return pathsInTransit.contains(path);
  }

  int getApplicationCount() {
    return outcomesByPath.size();
  }

  /** Delivers the call, sometimes as late as if its sender had been frozen before the write. */
  void transmitCall(ProviderCall call, Consumer<AttemptStatus> reply) {
    int maxPlainMillis =
        hasFrozenSenders ? MAX_FROZEN_DELIVERY_MILLIS : MAX_RETRANSMITTED_DELIVERY_MILLIS;
    int maxLateMillis = kind.deduplicates ? MAX_DEDUPLICATED_DELIVERY_MILLIS : maxPlainMillis;
    pathsInTransit.add(call.request().getPath());
    scheduler.scheduleTask(
        scheduler.drawInt(1, scheduler.drawBoolean(0.05) ? maxLateMillis : 10),
        () -> {
          pathsInTransit.remove(call.request().getPath());
          if (scheduler.drawBoolean(0.95)) {
            handleCall(call, scheduler.drawBoolean(0.95) ? reply : status -> {});
          }
        });
  }

  StatusQueryResult queryStatus(String effectKey) {
    Application application = findApplication(effectKey);
    boolean isLookupLagging = scheduler.drawBoolean(0.2);
    if (application == null || isLookupLagging) {
      return new StatusQueryResult.NotFound();
    }
    return scheduler.getNowMillis() < application.completedAtMillis()
        ? new StatusQueryResult.InProgress()
        : new StatusQueryResult.Completed(
            StepResult.newBuilder().setOutcome(application.outcome()).build());
  }

  private void handleCall(ProviderCall call, Consumer<AttemptStatus> reply) {
    Application earlier = kind.deduplicates ? findApplication(call.effectKey()) : null;
    if (scheduler.drawBoolean(0.1)) {
      reply.accept(ATTEMPT_STATUS_NOT_APPLIED);
    } else if (earlier == null) {
      applyCall(call, reply);
    } else if (scheduler.getNowMillis() < earlier.completedAtMillis()) {
      reply.accept(ATTEMPT_STATUS_UNKNOWN);
    } else if (scheduler.drawBoolean(0.2)) {
      // A validation error that precedes the key lookup, and says nothing about the stored result.
      reply.accept(ATTEMPT_STATUS_DECLINED);
    } else {
      reply.accept(
          earlier.outcome() == OUTCOME_SUCCEEDED
              ? ATTEMPT_STATUS_SUCCEEDED
              : ATTEMPT_STATUS_DECLINED_STORED);
    }
  }

  private void applyCall(ProviderCall call, Consumer<AttemptStatus> reply) {
    String path = call.request().getPath();
    boolean isDeclined = scheduler.drawBoolean(0.15);
    Outcome outcome = isDeclined ? OUTCOME_DECLINED : OUTCOME_SUCCEEDED;
    Invariant.AT_MOST_ONCE.check(
        outcomesByPath.put(path, outcome) == null,
        "path=%s took effect twice at provider=%s",
        path,
        kind);
    int latencyMillis = scheduler.drawInt(1, scheduler.drawBoolean(0.1) ? 4_000 : 400);
    applicationsByKey.put(
        call.effectKey(),
        new Application(
            outcome, scheduler.getNowMillis(), scheduler.getNowMillis() + latencyMillis));
    scheduler.scheduleTask(
        latencyMillis,
        () -> reply.accept(isDeclined ? ATTEMPT_STATUS_DECLINED : ATTEMPT_STATUS_SUCCEEDED));
  }

  private @Nullable Application findApplication(String effectKey) {
    Application application = applicationsByKey.get(effectKey);
    boolean isExpired =
        expiresKeys
            && application != null
            && scheduler.getNowMillis() > application.arrivedAtMillis() + KEY_RETENTION.toMillis();
    return isExpired ? null : application;
  }
}
