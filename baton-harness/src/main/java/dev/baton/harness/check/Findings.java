package dev.baton.harness.check;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.util.List;
import java.util.function.Supplier;

/** How many observations each rule judged, and which violated it. One thread fills an instance. */
public final class Findings {
  private static final int MAX_EXAMPLE_COUNT = 3;

  /** Observations that are counted but violate nothing. */
  public enum Counter {
    SAVED_TASKS,
    COMPLETED_TASKS,
    /** The final status was not read, or only after the retention had passed. */
    UNJUDGED_TASKS,
    /** A task was seen with two owner epochs during the measurement. */
    TASKS_WITH_NEW_OWNER,
    DEDUPLICATED_RESENDS,
    LOST_REPLIES,
    OPERATOR_DECISIONS,
    /** One admitted attempt that an injected pause or link fault held up. */
    DELAYED_STALE_CALLS,
    /** The provider process was stalled, so the call may have arrived before the new epoch. */
    INCONCLUSIVE_STALE_CALLS,
    /** An isolated region received a call's outcome and did not send the following call. */
    MINORITY_WITHHELD_CALLS,
    MINORITY_REFUSED_WRITES,
    /** It was saved after the start of the backup, which does not hold it. */
    TASKS_LOST_IN_RESTORE,
    /** A client repeated the start of such a task, which no promise covers. */
    LOST_TASKS_STARTED_AGAIN,
    /** A task of the backup had sent a call between the backup and the restore. */
    RESTORED_TASKS_WITH_LOST_CALLS,
    OVERLOAD_REFUSALS,
    UNEXPECTED_REPLIES
  }

  private final Multiset<Rule> judgedRules = EnumMultiset.create(Rule.class);
  private final Multiset<Rule> violatedRules = EnumMultiset.create(Rule.class);
  private final Multiset<Counter> counters = EnumMultiset.create(Counter.class);
  private final ListMultimap<Rule, TaskExample> examples =
      MultimapBuilder.enumKeys(Rule.class).arrayListValues().build();
  private final Table<Rule, String, ViolationGroup> groups = TreeBasedTable.create();

  public int getJudgedCount(Rule rule) {
    return judgedRules.count(rule);
  }

  public int getViolationCount(Rule rule) {
    return violatedRules.count(rule);
  }

  public List<TaskExample> getExamples(Rule rule) {
    return examples.get(rule).stream().limit(MAX_EXAMPLE_COUNT).toList();
  }

  public List<ViolationGroup> getViolationGroups(Rule rule) {
    return List.copyOf(groups.row(rule).values());
  }

  public int getCount(Counter counter) {
    return counters.count(counter);
  }

  void judgeRule(Rule rule, boolean held, TaskHistory task, Supplier<String> message) {
    judgeRule(rule, held, () -> task.createExample(message.get()));
  }

  void judgeRule(Rule rule, boolean held, Supplier<TaskExample> example) {
    judgedRules.add(rule);
    if (!held && violatedRules.add(rule, 1) < MAX_EXAMPLE_COUNT) {
      examples.put(rule, example.get());
    }
  }

  /** Classifies violations that {@link #judgeRule} has counted. */
  void addViolationGroup(Rule rule, ViolationGroup group) {
    groups.row(rule).merge(group.kind(), group, ViolationGroup::add);
  }

  void countIf(Counter counter, boolean condition) {
    if (condition) {
      counters.add(counter);
    }
  }

  void addAll(Findings other) {
    judgedRules.addAll(other.judgedRules);
    violatedRules.addAll(other.violatedRules);
    counters.addAll(other.counters);
    examples.putAll(other.examples);
    for (Rule rule : Rule.values()) {
      other.getViolationGroups(rule).forEach(group -> addViolationGroup(rule, group));
    }
  }
}
