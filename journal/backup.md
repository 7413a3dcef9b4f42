# Backup and restore

## Problem

The only backup was a copy of each server's disk. Such copies are of different moments, pass as a power loss if they are [recent](bugs/K5.md), and need the same servers. Nothing led from the hold after a loss back to running tasks, except a lookup by hand for each effect.

## What is copied

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Keys and values, as a replica's checkpoint, and finished histories by their time | Any replica can continue any other's increment. But the index is keyed by hashes, so all of it is copied each time: 120 GB at the default retentions. Finished histories also change later, and every new kind of record needs a rule. |
| The log | Restores to any moment. But the servers would retain it while the backup's reader is down, and a restore replays hours of entries. |
| **The store's files** | Chosen. RocksDB's tables and the history files rarely change, so a file's name, size and modification time identify it. A restore only copies files, and knows nothing of their contents. The price: another replica has other files, so a region's outage costs one whole copy of the shards that it supplied. |

A checkpoint is a directory of hard links and an open view. The view keeps the garbage collector from overwriting a linked file with zeros.

The first version did not seal the newest history file. It grew between the two passes, so a first backup of 19.2 MiB copied 34.9 MiB.

## One moment for all shards

Messages between tasks make the shards depend on each other. A copy of the sender after the acknowledgement, beside a copy of the receiver from before the delivery, loses a signal whose sender has finished and cannot repeat it.

| Option | Verdict |
|---|---|
| Senders ask again after a restore | Child tasks do that for an accepted loss. It cannot cover a signal. |
| Senders keep acknowledged messages during a backup | Nothing is lost, but a receiver can hold a message that its sender never sent, or whose sender does not exist. |
| Markers in the messages, as Chandy and Lamport's | No pause. But a replica would have to save its store at an exact index, inside apply. |
| **No shard applies a delivery while the checkpoints are taken** | Chosen: one command and one counter. The backup compares the counters before and after, so the pause is only an aid. It can expire, overlap another backup's, or be repeated late, and the worst result is another attempt. |

The first pass copies two shards at a time without that pause. It selects sources that work, and leaves little to flush and to copy in the cut, during which every source retains its files.

The command drives the protocol, with short idempotent requests that name their server. So any server can answer, the usual failover applies, and no server holds the state of a backup beyond 60 s.

## The restore

It is offline, on each server. An upload through the API would need a cluster that runs without any state, and a way to undo half of it.

It adds no rule to the core. The store's descriptor gets the new voters and an empty lineage with an accepted loss, and the directory becomes a founder of the new membership. The first leader then starts a branch and journals the loss, as after `accept-data-loss`.

All servers need one new cluster ID without talking to each other. Deriving it from the backup would give a rehearsal the ID of the real restore, and would not stop two old disks from forming the old cluster at the same addresses.
So it must be in the configuration. Half of it identifies the backup, which keeps servers with different backups apart, and half is random.

Holding timeouts until the release was rejected. The lost writes may have timed out too and sent a refund, which the operator sees only if the task reaches it while it is held.

## From held to running

`release-all` and a bulk resend are short, but they rest on the operator's word that no provider has a later call of the task. An effect key contains its task's slot, so a file of the providers' records can prove that for each task.
`reconcile` releases a task only when all its records are completed steps. That needs no quiet moment, and holds on any path that the task takes.

- A record that names a child keeps its ancestors held until it exists. Records with only keys [made children repeat their calls](bugs/T-reconcile-child.md), so a release can exclude later children.
- **The first run of the scenario left 2 of 599 tasks held.** An operator had saved `not_applied` after the backup. That decision was lost, and no provider has a record of it. The command rightly sent nothing, and the file can now repeat such decisions.
- **An audit made 25 calls repeat.** Its records named later runs as `ID@N.baton-run`, so they belonged to no task, and the restored run was released. Such a record now belongs to its task and matches only by its key, as do several records with one step name and no key.
  `ClientCommandsTest.reconcileKeepsATaskHeldWhoseLaterRunHasMadeCalls` failed first.
- A restored task sleeps again where the lost writes had slept, so the last tasks are reconciled about as late as they had run.
- Not built: holding new tasks too. It would stop a repeated start of a lost task, and with it all new business until the reconciliation.

## The checker

A task that was saved before the backup began must be found, and every task of the backup must complete and pass all usual rules. Reads between the backup's start and the restore are dropped, because they may show lost writes.
The run fails unless such tasks had sent calls in the lost writes. The simulated operator leaves `data_loss` to the command.

**Without the hold** (the restore records no accepted loss), the checker reported 1,084 calls that were applied twice, 65 wrong outcomes, 87 superseded epochs and 27 reads that went back.

## Runs

`backup-restore` on 8 shared cores, once for each version:

| Version | Result |
|---|---|
| First | Failed: 2 tasks stayed held (above). |
| With repeated decisions | No duplicate, and every task completed. **Failed P4 with 4 reads:** before the first transfer, a status showed the backup's epoch, which a provider had seen superseded. The restore now gives each group a new epoch in the store. After an accepted loss that window remains. |
| With new epochs | Passed. The backup had 598 unfinished tasks, and 545 of them had sent calls in the lost writes. All completed, and none of 46,876 steps was applied twice. 883 tasks that started after the backup were lost. |

`overload/backup`, with 100,000 tasks and 7,500 calls/s on 2 cores a region:

| Run | Result |
|---|---|
| First | Invalid: the second backup was due before the first had ended. Calls also fell to a fifth for 2 s as the command started. It shared the two cores of the providers and clients, and now runs with `nice`. |
| Second | Passed without a stall, with a peak call delay of 461 ms. The call delay's p99 was 204 and 222 ms during the backups, and 178 ms between them. The providers lagged by up to 260 ms. So the first dip probably came from the harness, which one run does not prove. |

The full backup copied 1,224 MiB in 31 s, and the next 1,165 of 2,319 MiB in 30 s. That one ended less than a second before the load did, so the scenario's `duration` has no margin.

By hand, on three server processes: a backup that was killed resumed with 25 of 58 MiB left to copy, and one whose source was killed finished from another server.

Not tested: a store of over 2.3 GiB, `reconcile` with over 600 tasks, a backup during a move, and child tasks under load during the cut, which has only unit tests.
