# Continuing as a new run

**Problem.** A task that polls or serves updates in a loop reaches the limit of 10,000 steps: in a trial, a five-minute loop was suspended on day 12. Starting a successor under another ID loses the signals that are queued or in flight, and every client must learn the new ID.

| Option | Consequence |
|---|---|
| Truncate one history | Sequences, effect keys and the archive all assume that a history starts at 0 |
| Drop the earlier run | Its effects can no longer be looked up, and a late conflicting reply has no task |
| A new ID, with forwarding from the old one | Every request follows a chain across shards |
| **The new run keeps the ID, and the earlier one is archived as `ID@INSTANCE.baton-run`** | One command. The earlier run is an ordinary completed task, so its retention, listing, export and erasure need no new code |

That ID has the hash slot of `ID`, so both stay in one shard. Each run has its own identity, and therefore its own effect keys. A hold after a data loss is decided by the first instance, or a new run would escape it.

## Signals and updates

The queue is copied into the new history, so a run replays without its predecessor. The receipts, which recognize a repeat, are not copied, because that would make each run more expensive than the last.
They are shared by all runs, and expire with the run that received them.

The copy is the feature's largest cost. With an empty queue, an update and a new run take 16 ms, like an update alone. With 256 queued updates and a new run for each, 8,000 updates took 130 s and 180 s of CPU time,
against 34 s and 37 s in one run. At first each earlier run also retained its copy of the queued values. It now deletes them, which did not change the duration (130 s, and 170 s of CPU time).
That duration equals two commits for each run. Sharing the queue between runs would save only CPU time, and a run could then not be exported by itself.

## Limits

- A child task cannot continue, because its parent must be able to compensate its effects.
- An event stream covers one run, because its event IDs are that history's sequences. `baton task events --follow` polls by ID, and at first mixed the events of two runs.
  It now reads the run number after each poll, and `ClientCommandsTest.followContinuesAfterTheLastEvent` expects those requests.
- A loop that never waits creates runs at the rate of commits, and each is retained like a task.
- After a restore, `cluster reconcile` at first read only the current run. In a test it released a looping task whose later runs had made calls, and 25 effects were repeated. Instances come from a counter of the shard, so a repeated run also had other effect keys than the lost one.
  A later run now [derives its identity](bugs/T-reconcile-child.md) from its predecessor's, and the command looks up the keys of earlier runs.
