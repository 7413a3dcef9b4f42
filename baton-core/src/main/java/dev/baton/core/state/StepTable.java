package dev.baton.core.state;

import static dev.baton.protocol.StepState.STEP_STATE_UNRESOLVED;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.baton.core.memory.RecordPool;
import dev.baton.core.port.Keyspace;
import dev.baton.core.state.OpenStep.Flag;
import dev.baton.protocol.OpenStepRecord;
import dev.baton.protocol.wire.Slice;
import dev.baton.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** The open steps of a shard, with the indexes of calls and unresolved effects. */
public final class StepTable {
  /** By record number. It also has some tasks whose remaining open steps are no calls. */
  private final BitSet tasksWithCalls = new BitSet();

  private final NavigableMap<byte[], OpenStep> unresolvedEffects =
      new TreeMap<>(Arrays::compareUnsigned);
  private final Multiset<String> unresolvedProviders = HashMultiset.create();
  private final NavigableSet<OpenStep> stepsByOverdueTime =
      new TreeSet<>(
          Comparator.<OpenStep>comparingLong(step -> step.getFields().getOverdueMillis())
              .thenComparingLong(step -> step.getTask().getInstance())
              .thenComparingInt(OpenStep::getIndex));
  private final StateTransaction transaction;
  private final TimerQueue timers;
  private final TaskTable tasks;
  private final TaskMemory memory;

  StepTable(StateTransaction transaction, TimerQueue timers, TaskTable tasks, TaskMemory memory) {
    this.tasks = tasks;
    this.memory = memory;
    this.transaction = transaction;
    this.timers = timers;
  }

  /** Returns a copy of the open effects and queries, in an order that differs between replicas. */
  public Collection<OpenStep> getCalls() {
    List<OpenStep> calls = new ArrayList<>();
    tasksWithCalls.stream().forEach(number -> calls.addAll(memory.getTask(number).getOpenSteps()));
    calls.removeIf(step -> !step.isCall());
    return calls;
  }

  /** Returns the matching calls. Those of one task are in the same order on every replica. */
  public List<OpenStep> listCalls(Predicate<OpenStep> filter) {
    return getCalls().stream()
        .filter(filter)
        .sorted(Comparator.comparingInt(OpenStep::getIndex))
        .toList();
  }

  public Collection<OpenStep> getUnresolvedEffects(byte[] fromKey) {
    return Collections.unmodifiableCollection(unresolvedEffects.tailMap(fromKey).values());
  }

  /** Returns a view that has the provider of each unresolved effect. */
  public Multiset<String> getUnresolvedProviders() {
    return Multisets.unmodifiableMultiset(unresolvedProviders);
  }

  public OpenStep createStep(Task task, OpenStepRecord record) {
    return createStep(task, record.getStepIndex(), Slice.encodeMessage(record));
  }

  /** {@code record} is a serialized {@link OpenStepRecord}. */
  public OpenStep createStep(Task task, int stepIndex, Slice record) {
    tasks.editProgress(task);
    return addLatestStep(task, stepIndex, record);
  }

  public void updateStep(OpenStep step, OpenStepRecord record) {
    tasks.editProgress(step.getTask());
    removeFromListing(step);
    step.putBytes(Slice.encodeMessage(record));
    indexStep(step);
  }

  public void removeStep(OpenStep step) {
    Task task = step.getTask();
    tasks.editProgress(task);
    removeFromListing(step);
    setTimer(step, Long.MAX_VALUE);
    if (step.hasFlag(Flag.STORED)) {
      transaction.deleteValue(Keyspace.LIVE, step.encodeKey());
    }
    step.releaseBlob();
    if (task.getOpenStepCount() == 0) {
      tasksWithCalls.clear(task.number);
    }
  }

  /** Must precede the task's earlier steps. */
  void loadLatestStep(Task task, Slice record) {
    addLatestStep(task, readStepIndex(record), record);
  }

  private OpenStep addLatestStep(Task task, int stepIndex, Slice record) {
    var step = new OpenStep(task, stepIndex);
    StepList.addLatestStep(task, step.allocateBlob(record));
    return indexStep(step);
  }

  /** Must be called in step order. */
  void loadEarlierStep(Task task, Slice record) {
    var step = new OpenStep(task, readStepIndex(record));
    StepList.addEarlierStep(task, step.allocateBlob(record));
    indexStep(step).markSaved();
  }

  private static int readStepIndex(Slice record) {
    return WireReader.findField(record, OpenStepRecord.STEP_INDEX_FIELD_NUMBER).getInt();
  }

  private OpenStep indexStep(OpenStep step) {
    OpenStepFields fields = step.getFields();
    if (step.isCall()) {
      tasksWithCalls.set(step.getTask().number);
    }
    if (fields.state == STEP_STATE_UNRESOLVED) {
      setListed(step, true);
    } else if (fields.getOverdueMillis() != Long.MAX_VALUE) {
      step.setFlag(Flag.AWAITS_LISTING, true);
      stepsByOverdueTime.add(step);
    }
    setTimer(step, fields.getTimerMillis());
    return step;
  }

  private void setTimer(OpenStep step, long dueAtMillis) {
    int address = step.findAddress();
    int number = memory.blobs.getInt(address, OpenStep.TIMER_NUMBER);
    if (number != RecordPool.NONE || dueAtMillis != Long.MAX_VALUE) {
      memory.blobs.putInt(
          address,
          OpenStep.TIMER_NUMBER,
          timers.replaceTimer(number, dueAtMillis, step.getTask(), step.getIndex()));
    }
  }

  private void removeFromListing(OpenStep step) {
    if (step.isListed()) {
      setListed(step, false);
    } else if (step.hasFlag(Flag.AWAITS_LISTING)) {
      stepsByOverdueTime.remove(step);
    }
  }

  /** Lists the steps that are overdue at {@code nowMillis}. It changes nothing that is stored. */
  void indexOverdueSteps(long nowMillis) {
    while (!stepsByOverdueTime.isEmpty()
        && stepsByOverdueTime.first().getFields().getOverdueMillis() <= nowMillis) {
      setListed(stepsByOverdueTime.removeFirst(), true);
    }
  }

  private void setListed(OpenStep step, boolean isListed) {
    step.setFlag(Flag.LISTED, isListed);
    if (isListed) {
      unresolvedEffects.put(step.encodeListingKey(), step);
      unresolvedProviders.add(step.getRecord().getProvider());
    } else {
      unresolvedEffects.remove(step.encodeListingKey());
      unresolvedProviders.remove(step.getRecord().getProvider());
    }
  }
}
