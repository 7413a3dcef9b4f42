package dev.baton.replica;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateReader;
import dev.baton.core.state.StateKeys;
import dev.baton.protocol.ArchivedTask;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.ShardRecord;
import dev.baton.protocol.StepId;
import dev.baton.protocol.TaskState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A list of values in the layout of the real state machine. Each value is the one event of a task,
 * and all tasks but the last {@link #LIVE_TASK_COUNT} have finished.
 */
final class TaskSequence {
  static final int PAYLOAD_BYTES = 4096;
  static final int LIVE_TASK_COUNT = 150;

  private static final byte[] LAST_INSTANCE_KEY = {'l'};
  private static final byte[] LAST_EXPIRED_INSTANCE_KEY = {'x'};

  private TaskSequence() {}

  static List<Mutation> appendValue(StateReader store, long term, long value, ByteString payload) {
    long instance = readCounter(store, LAST_INSTANCE_KEY) + 1;
    var event = HistoryEvent.newBuilder().setTimeMillis(value);
    event.getStepScheduledBuilder().setEffectKey("x".repeat(PAYLOAD_BYTES));
    event.getStepScheduledBuilder().getDefinitionBuilder().getRequestBuilder().setBody(payload);
    ShardRecord shard =
        ShardRecord.newBuilder()
            .setFormatVersion(FormatVersions.STORED_STATE)
            .setLastTerm(term)
            .setLastInstance(instance)
            .setTimeMillis(value)
            .build();
    var mutations = new ArrayList<Mutation>();
    mutations.add(
        new Mutation(
            Keyspace.HISTORY, StateKeys.encodeEventKey(instance, 0), event.build().toByteArray()));
    mutations.add(new Mutation(Keyspace.INDEX, LAST_INSTANCE_KEY, Longs.toByteArray(instance)));
    mutations.add(new Mutation(Keyspace.LIVE, new byte[] {'S'}, shard.toByteArray()));
    mutations.add(new Mutation(Keyspace.LIVE, encodeHeaderKey(instance), new byte[0]));
    long finishedInstance = instance - LIVE_TASK_COUNT;
    if (finishedInstance > 0) {
      String taskId = "task-" + finishedInstance;
      var task = ArchivedTask.newBuilder();
      task.getHeaderBuilder().setInstance(finishedInstance);
      task.getProgressBuilder().setState(TaskState.TASK_STATE_COMPLETED).setEventCount(1);
      mutations.add(new Mutation(Keyspace.LIVE, encodeHeaderKey(finishedInstance), null));
      mutations.add(
          new Mutation(
              Keyspace.INDEX, StateKeys.encodeArchiveKey(taskId), task.build().toByteArray()));
      mutations.add(
          new Mutation(
              Keyspace.INDEX,
              StateKeys.encodeExpiryKey(StateKeys.HISTORY_EXPIRY, value, finishedInstance),
              taskId.getBytes(UTF_8)));
    }
    return mutations;
  }

  /** Appends a conflict to the history of the first task, which must have finished. */
  static List<Mutation> appendConflict() {
    var event = HistoryEvent.newBuilder();
    event.getEffectConflictedBuilder().setStepIndex(0);
    var task = ArchivedTask.newBuilder();
    task.getHeaderBuilder().setInstance(1);
    task.getProgressBuilder()
        .setState(TaskState.TASK_STATE_COMPLETED)
        .setEventCount(2)
        .setConflictCount(1);
    return List.of(
        new Mutation(
            Keyspace.INDEX,
            StateKeys.encodeSavedOutcomeKey(1, 0),
            EffectSummary.newBuilder()
                .setStep(StepId.newBuilder().setTaskId("task-1"))
                .setReason("late_success")
                .build()
                .toByteArray()),
        new Mutation(Keyspace.HISTORY, StateKeys.encodeEventKey(1, 1), event.build().toByteArray()),
        new Mutation(
            Keyspace.INDEX, StateKeys.encodeArchiveKey("task-1"), task.build().toByteArray()));
  }

  static List<Mutation> expireFinishedTasks(StateReader store) {
    long lastFinishedInstance = readCounter(store, LAST_INSTANCE_KEY) - LIVE_TASK_COUNT;
    var mutations = new ArrayList<Mutation>();
    mutations.add(
        new Mutation(
            Keyspace.INDEX, LAST_EXPIRED_INSTANCE_KEY, Longs.toByteArray(lastFinishedInstance)));
    store.scan(
        Keyspace.INDEX,
        new byte[] {StateKeys.HISTORY_EXPIRY},
        new byte[] {StateKeys.HISTORY_EXPIRY + 1},
        (key, _) -> mutations.add(new Mutation(Keyspace.INDEX, key, null)));
    for (long instance = 1; instance <= lastFinishedInstance; instance++) {
      mutations.add(new Mutation(Keyspace.HISTORY, StateKeys.encodeEventKey(instance, 0), null));
    }
    return mutations;
  }

  /** Returns the values that have not expired, and throws if one is missing. */
  static List<Long> readValues(StateReader store) {
    var values = new ArrayList<Long>();
    long lastInstance = readCounter(store, LAST_INSTANCE_KEY);
    for (long instance = readCounter(store, LAST_EXPIRED_INSTANCE_KEY) + 1;
        instance <= lastInstance;
        instance++) {
      byte[] event = store.get(Keyspace.HISTORY, StateKeys.encodeEventKey(instance, 0));
      checkState(event != null, "The history of instance=%s is missing", instance);
      try {
        values.add(HistoryEvent.parseFrom(event).getTimeMillis());
      } catch (InvalidProtocolBufferException e) {
        throw new AssertionError(e);
      }
    }
    return values;
  }

  static long countEvents(StateReader store) {
    var keys = new ArrayList<byte[]>();
    store.scan(
        Keyspace.HISTORY,
        Longs.toByteArray(0),
        Longs.toByteArray(Long.MAX_VALUE),
        (key, _) -> keys.add(key));
    return keys.size();
  }

  private static long readCounter(StateReader store, byte[] key) {
    byte[] value = store.get(Keyspace.INDEX, key);
    return value == null ? 0 : Longs.fromByteArray(value);
  }

  private static byte[] encodeHeaderKey(long instance) {
    return ByteBuffer.allocate(10).put((byte) 'T').putLong(instance).array();
  }
}
