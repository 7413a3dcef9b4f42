package dev.baton.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.protocol.Command;
import dev.baton.protocol.SetProviderPaused;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.TaskUpdate;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The memory and reads that the parallel calls of one task cost its leader. */
class CallMemoryTest extends ShardFixture {
  private static final int BODY_BYTES = 1_000;

  @Test
  void resumedCallsReadTheInputOnceAndRetainOnlyTheirBodies() throws IOException {
    int effectCount = 1_800;
    setProviderPaused(true);
    ByteString input = startParallelEffects(effectCount);
    shard.saveState();

    setProviderPaused(false);
    runFor(Duration.ofSeconds(2));

    assertThat(gateway.calls).hasSize(effectCount);
    assertThat(observedStore.scannedHistoryBytes).isLessThan(2L * input.size());
    var collector = new BackingArrayCollector();
    for (RecordingGateway.Call call : gateway.calls) {
      UnsafeByteOperations.unsafeWriteTo(call.call().request().getBody(), collector);
    }
    assertThat(collector.arrays).hasSize(effectCount).allMatch(array -> array.length == BODY_BYTES);
  }

  /** Returns the task's input, of which each effect's body is a part. */
  private ByteString startParallelEffects(int effectCount) {
    ByteString input = ByteString.copyFromUtf8("1".repeat(effectCount * BODY_BYTES));
    StartTask.Builder start = buildStart(TASK_ID);
    start.getSpecificationBuilder().setInput(input);
    executeCommand(Command.newBuilder().setStartTask(start));
    var update = TaskUpdate.newBuilder().setExecution(worker.getExecution(TASK_ID));
    for (int index = 0; index < effectCount; index++) {
      StepDefinition.Builder step =
          buildEffect(RecordingGateway.QUERYABLE).setName("step-" + index);
      step.getRequestBuilder()
          .setBody(input.substring(0, BODY_BYTES))
          .getBodyInInputBuilder()
          .setOffset(index * BODY_BYTES)
          .setLength(BODY_BYTES);
      update.addSteps(step);
    }
    submitUpdate(update.build());
    settle();
    return input;
  }

  private void setProviderPaused(boolean isPaused) {
    var pause = SetProviderPaused.newBuilder().setProvider(RecordingGateway.QUERYABLE);
    executeCommand(Command.newBuilder().setSetProviderPaused(pause.setPaused(isPaused)));
  }

  /** Collects the arrays that byte strings retain. */
  private static final class BackingArrayCollector extends ByteOutput {
    final Set<byte[]> arrays = Collections.newSetFromMap(new IdentityHashMap<>());

    @Override
    public void writeLazy(byte[] value, int offset, int length) {
      arrays.add(value);
    }

    @Override
    public void writeLazy(ByteBuffer value) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void write(byte value) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void write(byte[] value, int offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void write(ByteBuffer value) {
      throw new UnsupportedOperationException();
    }
  }
}
