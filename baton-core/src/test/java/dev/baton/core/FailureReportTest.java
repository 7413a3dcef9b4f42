package dev.baton.core;

import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static dev.baton.protocol.ResultCode.RESULT_CODE_NO_QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.WorkerMessage;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A failure inside a shard loses no work and is reported. */
class FailureReportTest extends ShardFixture {
  @Test
  void reportsAnUnreadableRequestAndSendsItLater() {
    RecordingGateway.Call call = startEffect(RecordingGateway.DEDUPLICATING);
    shard.saveState();
    observedStore.isHistoryReadable = false;

    call.sendAndCompleteWith(ATTEMPT_STATUS_UNKNOWN);
    runFor(Duration.ofSeconds(2));

    assertThat(historyReadFailureCount).isPositive();
    assertThat(gateway.calls).hasSize(1);
    assertThat(gateway.openReservationCount).isZero();
    assertThat(shard.areResultsSaved()).isTrue();

    observedStore.isHistoryReadable = true;
    runFor(Duration.ofSeconds(30));
    assertThat(gateway.calls).hasSize(2);
  }

  @Test
  void repeatsALoadWhoseReplyCouldNotBeQueued() {
    startTask(TASK_ID);
    takeOver();
    worker.failsToSend = true;

    shard.handleWorkerMessage(
        worker, WorkerMessage.newBuilder().setLoad(worker.getExecution(TASK_ID)).build());
    worker.failsToSend = false;
    runFor(Duration.ofMillis(100));

    assertThat(historyReadFailureCount).isOne();
    assertThat(worker.histories).hasSize(1);
  }

  @Test
  void reportsAFailedQuery() {
    startTask(TASK_ID);
    takeOver();
    observedStore.isHistoryReadable = false;

    assertThat(queryTask(TASK_ID).getCode()).isEqualTo(RESULT_CODE_NO_QUORUM);
    assertThat(queryFailures).singleElement().asString().contains("Checksum mismatch");
  }
}
