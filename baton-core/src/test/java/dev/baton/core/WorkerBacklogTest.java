package dev.baton.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Command;
import dev.baton.protocol.ResultCode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkerBacklogTest extends ShardFixture {
  @Test
  void refusesStartsOnlyWhileTheDelayIsLong() {
    worker.queueingDelayMillis = 3_001;
    assertThat(submitStart()).isEqualTo(ResultCode.RESULT_CODE_OVERLOADED);

    worker.queueingDelayMillis = 2_999;
    assertThat(submitStart()).isEqualTo(ResultCode.RESULT_CODE_OK);
  }

  @Test
  void limitsSurgeBeforeTheDelayIsLong() {
    worker.queueingDelayMillis = 1_500;

    assertThat(Stream.generate(this::submitStart).limit(50).toList())
        .startsWith(ResultCode.RESULT_CODE_OK)
        .endsWith(ResultCode.RESULT_CODE_OVERLOADED);
  }

  @Test
  void admitsStartsWhileOneCandidateKeepsUp() {
    worker.queueingDelayMillis = 10_000;
    shard.setWorkers(
        List.of(worker, new RecordingWorker("idle", worker.getHello().getRegion(), 1)));

    assertThat(submitStart()).isEqualTo(ResultCode.RESULT_CODE_OK);
  }

  @Test
  void admitsStartsWithoutWorkers() {
    shard.setWorkers(List.of());

    assertThat(submitStart()).isEqualTo(ResultCode.RESULT_CODE_OK);
  }

  private ResultCode submitStart() {
    return executeCommand(Command.newBuilder().setStartTask(buildStart(TASK_ID)));
  }
}
