package dev.baton.core.admission;

import static dev.baton.core.admission.WorkClass.CONTROL;
import static dev.baton.core.admission.WorkClass.READ;
import static dev.baton.core.admission.WorkClass.SIGNAL;
import static dev.baton.core.admission.WorkClass.START;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.ServerLoad;
import dev.baton.protocol.StageDelay;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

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

  @Test
  void forwardsStartsOfOtherLeadersWhileItsOwnDiskIsFull() {
    controller.setExhaustedStorage(new Pressure(Resource.DISK, 1_000));
    controller.updateLoad(ServerLoad.getDefaultInstance());

    assertThat(controller.getAllowance().isCutOff(START)).isTrue();
    assertThat(controller.findRefusal(START, 0, 0, nowNanos)).isNull();
  }

  @Test
  void refusesByClassWhileHttpThreadsAreDelayed() {
    controller.updateLoad(ServerLoad.newBuilder().setHttp(createDelay(800)).build());

    assertThat(controller.findRefusal(READ, 0, 0, nowNanos))
        .isEqualTo("This server limits reads: its HTTP threads are delayed by 800 ms.");
    assertThat(controller.getAllowance().getShare(START)).isOne();
    assertThat(offerRequests(START, 0, millis -> true)).isZero();
    assertThat(offerRequests(SIGNAL, 0, millis -> true)).isEqualTo(1_000);
    assertThat(offerRequests(CONTROL, 0, millis -> true)).isEqualTo(1_000);
  }

  @Test
  void limitsReadsForDelayedCommitsOnlyWithoutSpareCpu() {
    var load =
        ServerLoad.newBuilder().setCommits(createDelay(500)).setCpuAvailableMillicores(1_000);

    controller.updateLoad(load.setCpuUsedMillicores(500).build());
    assertThat(controller.findRefusal(READ, 0, 0, nowNanos)).isNull();

    controller.updateLoad(load.setCpuUsedMillicores(950).build());
    assertThat(controller.findRefusal(READ, 0, 0, nowNanos)).contains("commits are delayed");
    assertThat(controller.findForwardedReadRefusal()).contains("commits are delayed");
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
