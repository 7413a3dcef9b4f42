# `reconcile` can release a parent whose child has made calls (open)

- **Found by** reading the code, after the [independent check](../composition-audit.md) had shown the same defect for new runs. It has no test.
- **Symptom.** A restored task started a child after the backup. `reconcile` releases the task before it starts that child again, and the child repeats its calls.
- **Cause.** A record is attributed by the slot of its key, or by the prefixes of its `task_id`. A record with only a key, or with an ID of the form `child.HASH`, names no ancestor.
  It counts among those of "other tasks", like the records of tasks that clients started after the backup, and so holds nothing.
- **Options, none built.**
  - A release does not extend to later children and runs: every descendant of a restored task starts held, and is released by its own records. That needs no attribution, and is the preferred rule.
  - A child's ID and keys depend only on its parent and step, so that they are the same after a restore. That is needed too, or such a child never matches its keys.
  - Refuse a file with unattributed records. Every real file has some.
