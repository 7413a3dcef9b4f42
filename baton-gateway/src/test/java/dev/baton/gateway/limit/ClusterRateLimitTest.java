package dev.baton.gateway.limit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterRateLimitTest {
  private static final int LIMIT = 500;
  private static final int BACKLOG_COUNT = 1_000_000;

  @ParameterizedTest
  @CsvSource({"500, 1", "500, 2", "500, 3", "10, 1", "10, 2", "1, 3"})
  void givesBacklogsNinetyPercentOfLimit(int limit, int backlogServerCount) {
    var cluster = new SimulatedRateCluster(limit, 1);
    var backlogServers =
        IntStream.range(0, backlogServerCount)
            .mapToObj(index -> cluster.getServer(2 - index))
            .toList();
    backlogServers.forEach(server -> server.backlogCount = BACKLOG_COUNT);

    int sentCount = cluster.advanceTime(60_000);

    assertThat(sentCount).isGreaterThanOrEqualTo(limit * 60 * 9 / 10);
    assertThat(cluster.getMaxCountInOneSecond()).isLessThanOrEqualTo(limit);
    assertThat(backlogServers)
        .allSatisfy(
            server ->
                assertThat(server.sentAtMillis.size())
                    .isGreaterThan(sentCount / backlogServerCount / 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 400, 1_500})
  void holdsLimitAtProviderThatPauses(int pauseMillis) {
    var cluster = new SimulatedRateCluster(LIMIT, 1);
    cluster.getServer(1).backlogCount = BACKLOG_COUNT;
    cluster.getServer(2).backlogCount = BACKLOG_COUNT;

    for (int index = 0; index < 5; index++) {
      cluster.providerPausedUntilMillis = cluster.nowMillis + pauseMillis;
      cluster.advanceTime(5_000);
    }

    assertThat(cluster.getMaxCountInOneSecond()).isLessThanOrEqualTo(LIMIT);
  }

  @ParameterizedTest
  @CsvSource({
    "20, false",
    "50, false",
    "70, false",
    "200, false",
    "700, false",
    "20, true",
    "50, true",
    "70, true",
    "200, true",
    "700, true"
  })
  void givesBacklogNinetyPercentAtAnyLatency(int medianLatencyMillis, boolean isHttp2) {
    var cluster = new SimulatedRateCluster(LIMIT, 1);
    cluster.isHttp2 = isHttp2;
    cluster.medianLatencyMillis = medianLatencyMillis;
    cluster.getServer(2).backlogCount = BACKLOG_COUNT;

    int sentCount = cluster.advanceTime(60_000);

    assertThat(sentCount).isGreaterThanOrEqualTo(LIMIT * 60 * 9 / 10);
  }

  @ParameterizedTest
  @CsvSource({"100, 300", "150, 500", "250, 900", "400, 1700"})
  void catchesUpAfterServerStalls(int stallMillis, int meanGapMillis) {
    var cluster = new SimulatedRateCluster(LIMIT, 1);
    var random = new Random(1);
    long[] stalledUntilMillis = new long[SimulatedRateCluster.SERVER_COUNT];
    int sentCount = 0;

    for (int millis = 0; millis < 60_000; millis++) {
      for (int index = 1; index <= 2; index++) {
        var server = cluster.getServer(index);
        if (!server.paused && random.nextInt(meanGapMillis) == 0) {
          stalledUntilMillis[index] = cluster.nowMillis + stallMillis;
        }
        server.paused = cluster.nowMillis < stalledUntilMillis[index];
        server.backlogCount = BACKLOG_COUNT;
      }
      sentCount += cluster.advanceTime(1);
    }

    assertThat(sentCount).isGreaterThanOrEqualTo(LIMIT * 60 * 85 / 100);
    assertThat(cluster.getMaxCountInOneSecond()).isLessThanOrEqualTo(LIMIT);
  }

  @Test
  void holdsLimitAtSlowHttp2ProviderThatPauses() {
    assertLimitAtSlowProviderThatPauses(/* isHttp2= */ true);
  }

  @Test
  void holdsLimitAtSlowHttp1ProviderThatPauses() {
    assertLimitAtSlowProviderThatPauses(/* isHttp2= */ false);
  }

  private static void assertLimitAtSlowProviderThatPauses(boolean isHttp2) {
    var cluster = new SimulatedRateCluster(20, 1);
    cluster.isHttp2 = isHttp2;
    cluster.medianLatencyMillis = 700;
    cluster.getServer(1).backlogCount = BACKLOG_COUNT;
    cluster.advanceTime(10_000);

    cluster.providerPausedUntilMillis = cluster.nowMillis + 500;
    cluster.advanceTime(5_000);

    assertThat(cluster.getMaxCountInOneSecond()).isLessThanOrEqualTo(20);
  }

  @Test
  void givesBacklogNinetyPercentIfEveryFourthHttp2ReplyIsSlow() {
    assertNinetyPercentIfEveryFourthReplyIsSlow(/* isHttp2= */ true);
  }

  @Test
  void givesBacklogNinetyPercentIfEveryFourthHttp1ReplyIsSlow() {
    assertNinetyPercentIfEveryFourthReplyIsSlow(/* isHttp2= */ false);
  }

  private static void assertNinetyPercentIfEveryFourthReplyIsSlow(boolean isHttp2) {
    var cluster = new SimulatedRateCluster(LIMIT, 1);
    cluster.isHttp2 = isHttp2;
    cluster.everyFourthReplyDelayMillis = 2_500;
    cluster.getServer(2).backlogCount = BACKLOG_COUNT;

    int sentCount = cluster.advanceTime(60_000);

    assertThat(sentCount).isGreaterThanOrEqualTo(LIMIT * 60 * 9 / 10);
  }

  @Test
  void startsLoneRequestAfterOneRoundTrip() {
    var cluster = new SimulatedRateCluster(LIMIT, 1);
    cluster.maxJitterMillis = 0;
    cluster.getServer(2).backlogCount = 1;

    assertThat(cluster.advanceTime(85)).isEqualTo(1);
  }

  @Test
  void servesOccasionalRequestsBesideBacklog() {
    var cluster = new SimulatedRateCluster(LIMIT, 1);
    cluster.getServer(2).backlogCount = BACKLOG_COUNT;

    for (int requestCount = 1; requestCount <= 30; requestCount++) {
      cluster.advanceTime(1_400);
      cluster.getServer(1).backlogCount = 1;
      cluster.advanceTime(600);
      assertThat(cluster.getServer(1).sentAtMillis).hasSize(requestCount);
    }

    assertThat(cluster.getServer(2).sentAtMillis.size())
        .isGreaterThanOrEqualTo(LIMIT * 60 * 9 / 10);
  }

  @Test
  void keepsSharesThroughPlannedChangeOfCoordinator() {
    var cluster = new SimulatedRateCluster(LIMIT, 1);
    cluster.getServer(2).backlogCount = BACKLOG_COUNT;
    cluster.advanceTime(5_000);

    cluster.moveCoordinator(0, 1);

    assertThat(cluster.advanceTime(4_000)).isGreaterThanOrEqualTo(LIMIT * 4 * 9 / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void givesATakeoversBacklogOverHalfOfLimitWhileItsCoordinatorRecovers(int failedIndex) {
    var cluster = new SimulatedRateCluster(LIMIT, 1);
    cluster.getServer(failedIndex).backlogCount = 1;
    cluster.advanceTime(500);
    cluster.getServer(failedIndex).paused = true;
    cluster.advanceTime(500);

    cluster.startCoordinator(failedIndex, (failedIndex + 1) % 3);
    cluster.getServer((failedIndex + 1) % 3).backlogCount = BACKLOG_COUNT;
    cluster.getServer((failedIndex + 2) % 3).backlogCount = BACKLOG_COUNT;

    assertThat(cluster.advanceTime(2_000)).isGreaterThan(LIMIT);
    cluster.advanceTime(2_000);
    assertThat(cluster.advanceTime(10_000)).isGreaterThanOrEqualTo(LIMIT * 9);
    assertThat(cluster.getMaxCountInOneSecond()).isLessThanOrEqualTo(LIMIT);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 125, 500})
  void dividesLimitAmongTheSurvivorsOfALargeCluster(int limit) {
    int serverCount = 36;
    var cluster = new SimulatedRateCluster(limit, 1, serverCount);
    for (int index = 0; index < serverCount; index++) {
      cluster.getServer(index).paused = index % 3 == 0;
      cluster.getServer(index).backlogCount = BACKLOG_COUNT;
    }
    cluster.startCoordinator(0, 4);
    cluster.advanceTime(4_000);

    assertThat(cluster.advanceTime(20_000)).isGreaterThanOrEqualTo(limit * 20 * 9 / 10);
    assertThat(cluster.getMaxCountInOneSecond()).isLessThanOrEqualTo(limit);
  }

  @Test
  void holdsLimitWhenPausedCoordinatorResumes() {
    var cluster = new SimulatedRateCluster(LIMIT, 1);
    var pausedServer = cluster.getServer(0);
    var successor = cluster.getServer(1);
    pausedServer.backlogCount = BACKLOG_COUNT;
    successor.backlogCount = BACKLOG_COUNT;
    cluster.advanceTime(3_000);
    pausedServer.paused = true;
    cluster.advanceTime(1_000);
    cluster.startCoordinator(0, 1);
    cluster.advanceTime(4_000);

    pausedServer.paused = false;

    assertThat(cluster.advanceTime(2_000)).isGreaterThan(LIMIT);
    assertThat(cluster.getMaxCountInOneSecond()).isLessThanOrEqualTo(LIMIT);
  }

  @Property(tries = 40, seed = "1")
  void holdsLimitUnderLossReorderingAndChangesOfCoordinator(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = LIMIT) int limit) {
    var random = new Random(seed);
    var cluster = new SimulatedRateCluster(limit, seed);

    for (int step = 0; step < 40; step++) {
      cluster.maxJitterMillis = random.nextInt(4) == 0 ? 1_500 : 50;
      cluster.lossProbability = random.nextInt(4) == 0 ? 0.5 : 0;
      cluster.getServer(random.nextInt(SimulatedRateCluster.SERVER_COUNT)).backlogCount =
          random.nextInt(3 * limit);
      if (random.nextInt(8) == 0) {
        int coordinatorIndex = random.nextInt(RateCoordinatorClient.COORDINATOR_COUNT);
        int serverIndex = cluster.getServer(0).coordinatorServers[coordinatorIndex];
        cluster.moveCoordinator(
            coordinatorIndex,
            (serverIndex + 1 + random.nextInt(2)) % SimulatedRateCluster.SERVER_COUNT);
      }
      cluster.advanceTime(random.nextInt(2_000));
    }

    assertThat(cluster.getMaxCountInOneSecond()).isBetween(1, limit);
  }
}
