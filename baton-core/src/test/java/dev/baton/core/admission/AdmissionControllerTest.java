package dev.baton.core.admission;

import static dev.baton.core.admission.WorkClass.CONTROL;
import static dev.baton.core.admission.WorkClass.READ;
import static dev.baton.core.admission.WorkClass.SIGNAL;
import static dev.baton.core.admission.WorkClass.START;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.ServerLoad;
import dev.baton.protocol.StageDelay;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AdmissionControllerTest {
  private static final String LEADER_REFUSAL = "The leader limits new tasks.";

  private final AdmissionController controller = new AdmissionController();
  private long nowNanos;

  @Test
  void forwardsLittleMoreThanTheLeaderAcceptsAndRepeatsItsReason() {
    offerRequests(START, 0, millis -> false);

    assertThat(offerRequests(START, 0, millis -> false)).isLessThan(10);
    assertThat(controller.findRefusal(START, 0, 0, nowNanos)).isEqualTo(LEADER_REFUSAL);
  }

  @Test
  void throttlesNeitherOtherShardsNorOtherClasses() {
    offerRequests(START, 0, millis -> false);

    assertThat(controller.findRefusal(START, 1, 0, nowNanos)).isNull();
    assertThat(offerRequests(SIGNAL, 0, millis -> true)).isEqualTo(1_000);
  }

  @Test
  void forwardsEverythingSoonAfterTheLeaderAcceptsAgain() {
    offerRequests(START, 0, millis -> false);
    offerRequests(START, 0, millis -> true);
    offerRequests(START, 0, millis -> true);

    assertThat(offerRequests(START, 0, millis -> true)).isEqualTo(1_000);
  }

  @Test
  void forwardsEverythingWhileFewRequestsAreRefused() {
    offerRequests(START, 0, millis -> millis % 10 != 9);

    assertThat(offerRequests(START, 0, millis -> millis % 10 != 9)).isEqualTo(1_000);
  }

  @ParameterizedTest
  @CsvSource({"950, true", "200, false"})
  void stopsSurgeOfStartsForMeanDelayOfPeerOnlyIfItIsBusy(int usedMillicores, boolean isLimited) {
    controller.setPeerLoads(
        List.of(
            ServerLoad.newBuilder()
                .setCpuUsedMillicores(usedMillicores)
                .setCpuAvailableMillicores(1_000)
                .setShardThreads(StageDelay.newBuilder().setMeanMillis(300))
                .build()),
        /* peerCount= */ 1);
    controller.updateLoad(ServerLoad.getDefaultInstance(), nowNanos);
    assertThat(controller.findLimitingCause(nowNanos)).isEmpty();

    offerRequests(START, 0, millis -> false);

    assertThat(controller.getAllowance().getGrowthFactor(START) < 1).isEqualTo(isLimited);
    assertThat(controller.getAllowance().getShare(START)).isOne();
    assertThat(controller.findLimitingCause(nowNanos).isPresent()).isEqualTo(isLimited);
  }

  @Test
  void forwardsStartsOfOtherLeadersWhileItsOwnDiskIsFull() {
    controller.setExhaustedStorage(new Pressure(Resource.DISK, 1_000));
    controller.updateLoad(ServerLoad.getDefaultInstance(), nowNanos);

    assertThat(controller.getAllowance().isCutOff(START)).isTrue();
    assertThat(controller.findRefusal(START, 0, 0, nowNanos)).isNull();
  }

  @Test
  void refusesReadsAndStartsWhileItsLinksAreCongested() {
    controller.setLinkDelayMillis(300);
    assertThat(offerRequests(START, 0, millis -> true)).isEqualTo(1_000);

    controller.setLinkDelayMillis(2_000);

    assertThat(controller.findRefusal(READ, 0, 0, nowNanos)).contains("links to other regions");
    assertThat(offerRequests(START, 0, millis -> true)).isZero();
    assertThat(offerRequests(SIGNAL, 0, millis -> true)).isEqualTo(1_000);
  }

  @Test
  void refusesByClassWhileHttpThreadsAreDelayed() {
    controller.updateLoad(ServerLoad.newBuilder().setHttp(createDelay(800)).build(), nowNanos);

    assertThat(controller.findRefusal(READ, 0, 0, nowNanos))
        .isEqualTo("This server limits reads: its HTTP threads are delayed by 800 ms.");
    assertThat(controller.getAllowance().getShare(START)).isOne();
    assertThat(offerRequests(START, 0, millis -> true)).isZero();
    assertThat(offerRequests(SIGNAL, 0, millis -> true)).isBetween(30, 40);
    assertThat(offerRequests(CONTROL, 0, millis -> true)).isEqualTo(1_000);
  }

  @Test
  void limitsReadsForDelayedCommitsOnlyWithoutSpareCpu() {
    var load =
        ServerLoad.newBuilder().setCommits(createDelay(1_500)).setCpuAvailableMillicores(1_000);

    controller.updateLoad(load.setCpuUsedMillicores(500).build(), nowNanos);
    assertThat(controller.findRefusal(READ, 0, 0, nowNanos)).isNull();

    controller.updateLoad(load.setCpuUsedMillicores(950).build(), nowNanos);
    assertThat(controller.findRefusal(READ, 0, 0, nowNanos)).contains("commits are delayed");
    assertThat(controller.findForwardedReadRefusal()).contains("commits are delayed");
  }

  @ParameterizedTest
  @CsvSource({"0, 300, 450", "1, 850, 850"})
  void admitsTheReadsOfAFailedPeerAsUsualOnes(int failedPeerCount, int minCount, int maxCount) {
    IntStream.range(0, 60).forEach(unused -> countAdmittedReads(250));
    controller.setPeerLoads(List.of(), failedPeerCount);
    controller.updateLoad(
        ServerLoad.newBuilder().setShardThreads(createDelay(200)).build(), nowNanos);

    IntStream.range(0, 10).forEach(unused -> countAdmittedReads(850));

    assertThat(countAdmittedReads(850)).isBetween(minCount, maxCount);
  }

  @Test
  void limitsUsualStartsForADelayOfThreadsOnlyOnceItLasts() {
    var load = ServerLoad.newBuilder().setShardThreads(createDelay(160)).build();

    assertThat(computeStartShareAfter(load, 3)).isOne();
    assertThat(computeStartShareAfter(load, 20)).isLessThan(0.4);
    assertThat(controller.getAllowance().getShare(READ)).isOne();
    assertThat(computeStartShareAfter(ServerLoad.getDefaultInstance(), 4)).isOne();
  }

  @Test
  void cutsOffStartsOnlyWhileADelayOfThreadsLasts() {
    var load = ServerLoad.newBuilder().setShardThreads(createDelay(400)).build();

    computeStartShareAfter(load, 2);
    assertThat(controller.getAllowance().isCutOff(START)).isFalse();
    computeStartShareAfter(load, 1);
    assertThat(controller.getAllowance().isCutOff(START)).isTrue();
    controller.updateLoad(ServerLoad.getDefaultInstance(), nowNanos);
    assertThat(controller.getAllowance().isCutOff(START)).isFalse();
  }

  @Test
  void admitsUsualStartsUnderALastingDelayOfCommits() {
    var load = ServerLoad.newBuilder().setCommits(createDelay(200)).build();

    assertThat(computeStartShareAfter(load, 60)).isOne();
  }

  @Test
  void limitsLargeBodiesByTheirBytesOnlyUnderPressure() {
    assertThat(countAdmittedBodies(2 << 20)).isEqualTo(100);
    nowNanos += 600_000_000_000L;

    controller.updateLoad(ServerLoad.newBuilder().setCommits(createDelay(200)).build(), nowNanos);
    assertThat(countAdmittedBodies(2 << 20)).isEqualTo(8);
    assertThat(controller.findBodyRefusal(2 << 20, nowNanos))
        .isEqualTo("This server limits large payloads: commits are delayed by 200 ms.");
    assertThat(countAdmittedBodies(60 << 10)).isEqualTo(100);
  }

  private double computeStartShareAfter(ServerLoad load, int seconds) {
    for (int tickCount = 0; tickCount < 40 * seconds; tickCount++) {
      nowNanos += 25_000_000;
      controller.updateLoad(load, nowNanos);
    }
    return controller.getAllowance().getShare(START);
  }

  /** Offers {@code offeredCount} reads in one second. */
  private int countAdmittedReads(int offeredCount) {
    int admittedCount = 0;
    for (int index = 0; index < offeredCount; index++) {
      nowNanos += 1_000_000_000 / offeredCount;
      admittedCount += controller.findRefusal(READ, 0, 0, nowNanos) == null ? 1 : 0;
    }
    return admittedCount;
  }

  private long countAdmittedBodies(int bodyBytes) {
    return IntStream.range(0, 100)
        .filter(unused -> controller.findBodyRefusal(bodyBytes, nowNanos) == null)
        .count();
  }

  private static StageDelay createDelay(int standingMillis) {
    return StageDelay.newBuilder().setStandingMillis(standingMillis).build();
  }

  /** Offers one request each millisecond for a second, and returns how many are forwarded. */
  private int offerRequests(WorkClass workClass, int shard, IntPredicate isAcceptedAtMillis) {
    int forwardedCount = 0;
    for (int millis = 0; millis < 1_000; millis++) {
      nowNanos += 1_000_000;
      if (controller.findRefusal(workClass, shard, 0, nowNanos) == null) {
        forwardedCount++;
        controller.recordResult(
            workClass, shard, isAcceptedAtMillis.test(millis) ? null : LEADER_REFUSAL, nowNanos);
      }
    }
    return forwardedCount;
  }
}
