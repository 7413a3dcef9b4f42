# `reconcile` released a parent whose child had made calls (fixed)

- **Found by** reading the code, after the [independent check](../composition-audit.md) had shown the same defect for new runs.
- **Symptom.** A restored task started a child after the backup. `reconcile` released the task before it started that child again, and the child repeated its calls.
- **Cause.** A record is attributed by the slot of its key, or by the prefixes of its `task_id`. A record with only a key, or with an ID of the form `child.HASH`, names no ancestor.
  It looked like the record of a task that a client had started after the backup, and so held nothing. A provider's real export has only keys.

| Option | Verdict |
|---|---|
| Refuse a file with unattributed records | Every real file has some |
| Put the root's slot into a child's keys | A key has 68 bits of hash. With 32 of them for the root, a task of 10,000 steps has a collision with a probability of 1 in 1,400. With 24, each held task matches six of 100 million foreign records. |
| Give the cluster the slots of all unattributed records, and hold any new task in one of them | It would also hold a repeated start of a lost task. But two hours at the peak are 14 million slots of replicated state, which would hold 0.3% of all new tasks until they expire. |
| Hold every descendant of a restored task, always | A parent that loops would need an operator for each child, indefinitely |
| **The release says whether it covers later children** | Chosen. `reconcile` excludes them unless every record names its ancestors. A held child has its own slot, so its records are then attributed. A second release includes them. |

That rule is safe only if a child that starts again has the same ID, and the ID of a later run's child depended on that run's instance and start time, which a restore changes.
So `RunIdentity` now derives a later run's identity from its predecessor's, and a child's from its ID alone. The keys of their provider calls use it too.
That has a second gain: `reconcile` settles children and tasks with several runs from keys alone, where an audit had left 18 of 31 tasks held.

The keys of local steps still depend on the instance. A worker derives them itself, and a worker of 0.1.0 can run a child, so two workers would give one step different keys.

**Test.** `BackupRestoreTest.reconcilesChildrenAndLaterRunsFromKeysAlone` failed first. It has a child with each form of ID, three runs with a child each, and one child whose call is still due.
