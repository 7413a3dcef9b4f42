package dev.baton.core.state;

import static dev.baton.protocol.StepState.STEP_STATE_UNRESOLVED;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.baton.core.port.Keyspace;
import dev.baton.protocol.OpenStepRecord;
import java.util.Arrays;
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
  private final IntrusiveSet<OpenStep> calls = new IntrusiveSet<>();
  private final NavigableMap<byte[], OpenStep> unresolvedEffects =
      new TreeMap<>(Arrays::compareUnsigned);
  private final Multiset<String> unresolvedProviders = HashMultiset.create();
  private final NavigableSet<OpenStep> stepsByOverdueTime =
      new TreeSet<>(
          Comparator.comparingLong(OpenStep::getOverdueMillis)
              .thenComparingLong(step -> step.getTask().getInstance())
              .thenComparingInt(OpenStep::getIndex));
  private final StateTransaction transaction;
  private final TimerQueue timers;
  private final TaskTable tasks;

  StepTable(StateTransaction transaction, TimerQueue timers, TaskTable tasks) {
    this.tasks = tasks;
    this.transaction = transaction;
    this.timers = timers;
  }

  /** Returns the open effects and queries, in an order that differs between replicas. */
  public Collection<OpenStep> getCalls() {
    return calls.getElements();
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
    OpenStep previous = task.latestStep;
    OpenStep step = indexStep(task, record);
    task.latestStep = step;
    if (previous != null) {
      task.addEarlierStep(previous);
    }
    markUnsaved(step);
    return step;
  }

  public void updateStep(OpenStep step, OpenStepRecord record) {
    setIndexed(step, false);
    step.record = record;
    setIndexed(step, true);
    setTimer(step, step.getTimerMillis());
    markUnsaved(step);
  }

  public void removeStep(OpenStep step) {
    setIndexed(step, false);
    setTimer(step, Long.MAX_VALUE);
    calls.remove(step);
    Task task = step.getTask();
    if (step.equals(task.latestStep)) {
      task.latestStep = null;
      tasks.editProgress(task);
    } else {
      task.removeEarlierStep(step);
    }
    if (step.isStored) {
      transaction.deleteValue(Keyspace.LIVE, step.encodeKey());
    }
  }

  void loadLatestStep(Task task, OpenStepRecord record) {
    task.latestStep = indexStep(task, record);
  }

  void loadEarlierStep(Task task, OpenStepRecord record) {
    OpenStep step = indexStep(task, record);
    step.isStored = true;
    step.isSaved = true;
    task.addEarlierStep(step);
  }

  private OpenStep indexStep(Task task, OpenStepRecord record) {
    OpenStep step = new OpenStep(task, record);

    if (step.isCall()) {
      calls.add(step);
    }
    setIndexed(step, true);
    setTimer(step, step.getTimerMillis());
    return step;
  }

  /** An unchanged timer keeps its identity, by which the leader knows that it has proposed it. */
  private void setTimer(OpenStep step, long dueAtMillis) {
    if (step.timer != null && step.timer.getDueAtMillis() != dueAtMillis) {
      timers.removeTimer(step.timer);
      step.timer = null;
    }
    if (step.timer == null && dueAtMillis != Long.MAX_VALUE) {
      step.timer = timers.addTimer(dueAtMillis, step.getTask(), step.getIndex());
    }
  }

  private void setIndexed(OpenStep step, boolean isIndexed) {
    if (step.isListed || step.record.getState() == STEP_STATE_UNRESOLVED) {
      setListed(step, isIndexed);
    } else if (step.getOverdueMillis() != Long.MAX_VALUE) {
      if (isIndexed) {
        stepsByOverdueTime.add(step);
      } else {
        stepsByOverdueTime.remove(step);
      }
    }
  }

  /** Lists the steps that are overdue at {@code nowMillis}. It changes nothing that is stored. */
  void indexOverdueSteps(long nowMillis) {
    while (!stepsByOverdueTime.isEmpty()
        && stepsByOverdueTime.first().getOverdueMillis() <= nowMillis) {
      setListed(stepsByOverdueTime.removeFirst(), true);
    }
  }

  private void setListed(OpenStep step, boolean isListed) {
    step.isListed = isListed;
    if (isListed) {
      unresolvedEffects.put(step.encodeListingKey(), step);
      unresolvedProviders.add(step.record.getProvider());
    } else {
      unresolvedEffects.remove(step.encodeListingKey());
      unresolvedProviders.remove(step.record.getProvider());
    }
  }

  private void markUnsaved(OpenStep step) {
    step.isSaved = false;
    tasks.editProgress(step.getTask());
  }
}
