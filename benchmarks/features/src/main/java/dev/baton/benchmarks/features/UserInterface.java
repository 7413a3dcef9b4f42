package dev.baton.benchmarks.features;

import static com.google.common.base.Preconditions.checkState;

import java.util.Map;

/** A way for users to call Baton. Each method blocks, and throws if the answer is wrong. */
interface UserInterface {
  enum Kind {
    HTTP,
    SDK,
    CLI,
    CONSOLE
  }

  /** Reads all of a task that has {@code expectedStepCount} steps. */
  interface TaskRead {
    void readTask(String taskId, int expectedStepCount) throws Exception;
  }

  /** An interface for applications. */
  interface Client extends UserInterface {
    void startPlan(String taskId, String plan) throws Exception;

    void signalTask(String taskId, String signalName, String value) throws Exception;

    /** Returns a text that contains the JSON of the answer. */
    String updateTask(String taskId, String updateName, String updateId, String value)
        throws Exception;

    /** Its tasks are empty plans. */
    void putSchedule(String scheduleId, String cron) throws Exception;

    void deleteSchedule(String scheduleId) throws Exception;

    long countSchedules() throws Exception;
  }

  /** An interface for operators. */
  interface Operator extends UserInterface {
    int PAGE_SIZE = 100;

    /** Lists up to {@link #PAGE_SIZE} tasks. {@code filterName} is state or label. */
    void listTasks(String filterName, String filterValue, int expectedCount) throws Exception;

    void listEffects(int expectedCount) throws Exception;

    /** Resolves the effects that the preceding {@link #listEffects} has listed. */
    void resolveListedEffects() throws Exception;
  }

  /** An interface for decisions about one effect. */
  interface Repairer extends UserInterface {
    void skipCompensation(String taskId, String stepName) throws Exception;

    /** Permits the second attempt. */
    void resendEffect(String effectKey) throws Exception;
  }

  /** An interface that also resets tasks and changes them in bulk. */
  interface BulkRepairer extends Repairer {
    void resetTask(String taskId, String stepName) throws Exception;

    /** {@code action} is retry, cancel or terminate. */
    void changeAllTasks(String action, String type) throws Exception;
  }

  String getName();

  /** Returns the reads by feature name, in the order in which they are measured. */
  Map<String, TaskRead> getTaskReads();

  void cancelTask(String taskId) throws Exception;

  static void checkCount(long actualCount, long expectedCount) {
    checkState(actualCount == expectedCount, "count=%s, expected %s", actualCount, expectedCount);
  }
}
