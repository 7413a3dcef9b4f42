package dev.baton.harness.check;

import java.util.EnumSet;

/** What the checker requires of a history. Each rule belongs to one promise. */
public enum Rule {
  START_KEPT("P1", "an acknowledged start is kept"),
  STARTED_ONCE("P1", "a task ID is created once"),
  SIGNAL_KEPT("P1", "an acknowledged signal is kept"),
  CALL_KEPT("P1", "a call that a provider received is in the final status"),
  CORRECT_OUTCOME("P1", "a saved outcome is the provider's"),
  CORRECT_BODY("P1", "a saved reply body is the provider's"),
  STEP_ORDER("P1", "a call is sent only after its predecessors"),
  RESTORED_TASK_COMPLETES("P1", "a task of the backup completes after the restore"),
  APPLIED_ONCE("P2", "a step takes effect at most once"),
  CHILD_RUNS_ONCE("P2", "a child step runs one child and gets its result"),
  CHILD_COMPENSATED("P2", "a cancelled parent ends after its children have compensated"),
  TASK_SIGNAL_ONCE("P2", "a task's signal to another arrives once"),
  UPDATE_ONCE("P2", "an update is consumed once and keeps its answer"),
  SCHEDULE_RUNS_ONCE("P2", "each due time of a schedule starts one task"),
  CALL_OF_EXPECTED_TASK("P2", "a composition's call is one step of an expected task"),
  IDENTICAL_RESEND("P2", "a resend has the same key and body"),
  CURRENT_EPOCH("P3", "a call does not carry a superseded epoch"),
  MONOTONIC_READ("P4", "a read shows no older state or epoch than an earlier one"),
  STABLE_RESULT("P4", "a completed step keeps its result"),
  MINORITY_REFUSES_WRITE("P5", "an isolated region acknowledges no write"),
  MINORITY_ADMITS_NO_CALL("P5", "an isolated region admits no call"),
  REFUSAL_IS_FINAL("P5", "a start that was certainly refused is not saved"),
  TASK_PROGRESSES("P6", "a saved task runs or is listed with its unresolved effects"),
  ONLY_EXPOSED_LISTED("P6", "only an exposed call or a lost reply is listed as unresolved");

  private final String promise;
  private final String statement;

  Rule(String promise, String statement) {
    this.promise = promise;
    this.statement = statement;
  }

  public String getPromise() {
    return promise;
  }

  public String getStatement() {
    return statement;
  }

  /** Returns whether only a scenario with a composition judges this rule. */
  public boolean needsComposition() {
    return EnumSet.range(CHILD_RUNS_ONCE, CALL_OF_EXPECTED_TASK).contains(this);
  }

  /** Returns false for the rules of recovery, whose violation costs time but no right answer. */
  public boolean isSafetyRule() {
    return !promise.equals("P6");
  }
}
