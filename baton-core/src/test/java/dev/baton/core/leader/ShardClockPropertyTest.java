package dev.baton.core.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.apply.ApplyObserver;
import dev.baton.core.apply.StateMachine;
import dev.baton.core.port.Election;
import dev.baton.core.port.PeerSampler.ClockSample;
import dev.baton.core.port.ShardEnvironment;
import dev.baton.core.state.InMemoryStateStore;
import dev.baton.core.state.ShardState;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.LogEntry;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Runs random terms with outages, stopped regions and slow links. Every wall clock has a constant
 * error, and every leader is a new process, so only wall clocks count the time between two terms.
 */
final class ShardClockPropertyTest {
  private static final List<String> REGIONS = List.of("a", "b", "c");
  private static final int SEED_COUNT = 2_000;
  private static final int TERM_COUNT = 8;
  private static final long MAX_ERROR_NANOS = Duration.ofDays(8).toNanos();
  private static final long OUTAGE_NANOS = Duration.ofMinutes(20).toNanos();
  private static final long MAX_ROUND_TRIP_MILLIS = 5_000;

  @Test
  void neverGainsTimeWhileOneClockJumps() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      assertThat(new Cluster(seed, /* hasJumpingClock= */ true).runTerms())
          .as("the losses of log time in milliseconds, seed=%d", seed)
          .allMatch(lossMillis -> lossMillis >= 0);
    }
  }

  /** The bound has one round trip for each of the four samples that one estimate can use. */
  @Test
  void losesOnlyRoundTripsWhileNoClockJumps() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      assertThat(new Cluster(seed, /* hasJumpingClock= */ false).runTerms())
          .as("the losses of log time in milliseconds, seed=%d", seed)
          .allMatch(lossMillis -> lossMillis >= 0 && lossMillis <= 4 * MAX_ROUND_TRIP_MILLIS + 10);
    }
  }

  private static final class Cluster {
    private final Random random;
    private final boolean hasJumpingClock;
    private final String jumpingRegion;
    private final Map<String, Long> errorsNanos = new HashMap<>();
    private final ShardState state = new ShardState(new InMemoryStateStore());
    private final StateMachine stateMachine = new StateMachine("test", state, ApplyObserver.NONE);
    private final List<String> runningRegions = new ArrayList<>(REGIONS);
    private long nowNanos = SECONDS.toNanos(1_800_000_000);
    private long lastIndex;

    Cluster(int seed, boolean hasJumpingClock) {
      this.hasJumpingClock = hasJumpingClock;
      random = new Random(seed);
      jumpingRegion = REGIONS.get(seed % REGIONS.size());
      REGIONS.forEach(region -> errorsNanos.put(region, selectErrorNanos()));
    }

    /** Returns by how much each term's clock starts behind that of the previous term. */
    List<Long> runTerms() {
      List<Long> lossesMillis = new ArrayList<>();
      ShardClock previousClock = null;
      for (int term = 1; term <= TERM_COUNT; term++) {
        String leader = runningRegions.get(random.nextInt(runningRegions.size()));
        ShardClock clock =
            new TermStartClock(leader, createEnvironment(leader))
                .startTerm(state, new Election(term, nowNanos, false, unusedTerm -> false));
        if (previousClock != null) {
          lossesMillis.add(previousClock.getMillis() - clock.getMillis());
        }
        previousClock = clock;
        int entryCount = random.nextInt(1, 4);
        for (int sequence = 1; sequence <= entryCount; sequence++) {
          var entry =
              LogEntry.newBuilder()
                  .setFormatVersion(FormatVersions.LOG_ENTRY)
                  .setSequence(sequence);
          clock.stampEntry(entry);
          stateMachine.applyEntry(++lastIndex, term, entry.build());
          advanceTime(random.nextLong(SECONDS.toNanos(1), SECONDS.toNanos(10)));
          selectRunningRegions(leader);
          clock.sampleWallClocks();
        }
        advanceTime(random.nextBoolean() ? OUTAGE_NANOS : random.nextLong(SECONDS.toNanos(2)));
        selectRunningRegions(REGIONS.get(random.nextInt(REGIONS.size())));
      }
      return lossesMillis;
    }

    private void advanceTime(long durationNanos) {
      nowNanos += durationNanos;
      if (hasJumpingClock && random.nextInt(3) == 0) {
        errorsNanos.put(jumpingRegion, selectErrorNanos());
      }
    }

    private long selectErrorNanos() {
      long boundNanos = List.of(1L, SECONDS.toNanos(5), MAX_ERROR_NANOS).get(random.nextInt(3));
      return random.nextLong(-boundNanos, boundNanos);
    }

    /** Keeps {@code requiredRegion} and one or both of the others. */
    private void selectRunningRegions(String requiredRegion) {
      runningRegions.clear();
      runningRegions.addAll(REGIONS);
      Collections.shuffle(runningRegions, random);
      if (random.nextInt(5) > 0) {
        runningRegions.remove(runningRegions.getFirst().equals(requiredRegion) ? 1 : 0);
      }
    }

    private long getWallMillis(String region, long atNanos) {
      return NANOSECONDS.toMillis(atNanos + errorsNanos.get(region));
    }

    /** Computes the bounds as a server does, for a request and a reply with random latencies. */
    private ClockSample sampleClock(String region) {
      long boundNanos = random.nextBoolean() ? 1 : MILLISECONDS.toNanos(MAX_ROUND_TRIP_MILLIS / 2);
      long requestNanos = random.nextLong(boundNanos);
      long replyNanos = random.nextLong(boundNanos);
      long wallMillis = getWallMillis(region, nowNanos - replyNanos);
      return new ClockSample(
          region, wallMillis, wallMillis + NANOSECONDS.toMillis(requestNanos + replyNanos) + 2);
    }

    /** A clock uses no other part of its environment. */
    private ShardEnvironment createEnvironment(String leader) {
      return new ShardEnvironment(
          () -> nowNanos,
          () -> Instant.ofEpochMilli(getWallMillis(leader, nowNanos)),
          () ->
              runningRegions.stream()
                  .filter(region -> !region.equals(leader))
                  .map(this::sampleClock)
                  .toList(),
          null,
          null,
          null,
          null,
          null,
          null);
    }
  }
}
