package dev.baton.harness.check;

/** Judges one task's history. An implementation keeps no state between tasks. */
interface TaskCheck {
  void checkTask(TaskHistory task, Findings findings);
}
