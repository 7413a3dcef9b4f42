# Independent check of 0.2.0: upgrade, lineage and changed tests

The check was made by a model that wrote none of the code. Servers and workers were separate processes, judged by HTTP replies and a mock provider's record.
Clusters had 3 shards unless stated, and ran on shared cores, so nothing here measures speed. The builds were e90e4da8, dc779ccf, 9a5c7c81 and, last, 1c2d693b.

## Upgrade from 0.1.0

0.1.0 ran 25 starts a second, half plans and half random SDK programs. At the stop about 200 of those were in flight. There were also 12 tasks each that had
finished, had an unresolved or accepted effect, had an unresolved or throttled compensation, waited for a signal (one group with another queued), slept, or were held by a paused provider,
and 40 expired tasks. About 270 statuses and event lists were compared at every server after the upgrade, and the finished ones again after a restart with `cluster_id`.

| Stop | Workers | Also | Tasks | Violations on 1c2d693b |
|---|---|---|---|---|
| SIGTERM | Old | | 1,151 | 0 |
| SIGTERM | Rebuilt | No markers, one empty disk | 1,132 | 0 |
| SIGKILL | Rebuilt | | 975 | 0 |
| SIGKILL | Rebuilt | 24 shards | 852 | 0 |
| SIGKILL | Old | Each server killed three times: after the format change, at its first history file, and a few seconds later | 1,328 | 0 |
| SIGKILL | One of each | The same kills, one server behind, and a drain in progress | 1,393 | 0 |

Every task finished, no effect was repeated or lost, and expired IDs were still recognized. The one difference in old statuses is additive: compensation steps gain `compensated_step`.

Of 14 runs on earlier builds, 6 passed and 8 did not count:

- Three hit the script's timeout on saturated cores. They had also reported calls of a paused provider, which are rightly listed after 60 s.
- One compared statuses while no worker was connected.
- Three treated `compensated_step` as a changed step, and two of them a local step's new effect key as a provider call. After that first report the script no longer waited for sleeps.
- One reported a changed status of one finished SDK task, in the part that its log had cut off. The likely cause is a detached effect that was still open, but that was not confirmed.
  Such tasks are now left out of the status comparison, and their calls are still checked.

Not tested: secure mode, an outage of over 10 minutes, and stores of over about 60 MB.

## Lineage

Clients kept writing and reading at every server. Acknowledged starts had to stay, given-up ones had to be 404, and each call had to arrive at most once.

| # | Sequence | Result | State |
|---|---|---|---|
| 1 | Two disks are lost and the loss is accepted. Both original disks return together, without their markers. | The only current replica yielded to them before they had joined, and all 43 later starts were lost without an operator. With the newer markers left in place, the cluster waited, but had already set aside two of three shards, which came back empty after the operator's repair. 0.1.0 waits and keeps everything. | Fixed: only a joined majority counts. Passes on 9a5c7c81 and 1c2d693b. |
| 2 | A server that never stops has answered a status twice. The loss is accepted, and it catches up. | It served given-up steps and a given-up signal value from its status cache. Another run got a 500 from that cache. | Fixed: the cache compares the branch. Passes on both. |
| 3 | As 1, but both disks return with their own markers, as two replaced machines that never rebooted would. | They form a quorum beside the running current server. Given-up tasks are served, acknowledged starts are 404, and new writes go to the lost lineage: 2 of 2 runs. In one, the current server also set aside one shard's store. 0.1.0 served nothing and lost nothing in 3 of 3. | Fixed after this check, if the current server is reachable: [counterexample 12](lineage.md#counterexamples). |

These passed on at least one build; those with * also on 1c2d693b:

- Copies of one, two and three disks, with and without markers. Backups of 0.1.0 restored after the upgrade.
- A given-up disk on each server in turn, also twice on one, before any new write, and without any snapshot.
- Its return during a drain, during the acceptance\*, with a peer down\*, empty or restored, and with a kill just after the store was set aside\*.
- Two losses in a row, with disks of both lost lineages. Conflicting memberships on the two sides of a loss.
- A server that never stopped: a move's target that was cut off\*, paused\* or reachable, and the survivor itself\*.
- Empty servers with an outdated `nodes` list and `cluster_id`\*, and three empty voters\*, which wait for the operator.
- 113 random rounds in five runs with 6 shards (21 on 1c2d693b), each replacing one disk during drains, restarts and reboots.

No run repeated an effect at the provider. The cost of fix 1 is that a given-up disk that returns while its peers reboot waits for an operator, as in 0.1.0; one run
whose script still expected automatic recovery failed for that. The runbook's step ended that wait each time. The log names the conflict after about 30 s, but `/readyz` does not.

Two load runs on dc779ccf, with moves and with restored copies, had about 4,000 tasks each. Their reports came from outdated rules of their checker: local steps now have effect keys (4,955 reports),
and compensations now continue after one that the script resolved as `not_applied` (2).

## Damaged history files

The reproductions `unreadable-file` and `leaked-reservation` were run with `history-*` in place of `*.blob`. Both pass on e90e4da8 and 1c2d693b. Both copies are stricter:

- The first requires correct replies throughout, a repaired copy in a readable local file while the fault lasts, and no further damage report. Its control must pass too.
- The second requires that the leader found the damage, sent the intact request once, has no open call, and exits with 0.

## Changed tests

This part was read, not run.

| Change | As strict? |
|---|---|
| `main-job` with `client_failover: sdk` | For safety, yes: every attempt is recorded, and the load, faults and expectations are the same. For client latency and availability, no: clients hedge and avoid a failed region, so those figures are not comparable with 0.1.0's. |
| `TaskHistory`, unanswered decisions | Yes, with one narrow exception. A 404 within the retention, after a refused decision, or with a later step open is still a loss. A later final 404 makes the task unjudged, which still fails the run. The exception: a passing 404 after that retention is no longer reported if the final read finds the task. |
| `ReturnedDiskTest` | At first no: it took the expected values from a peer after the disk had returned. That is corrected. Five expected failures now pass. The forged log entry is replaced by a restore, and the core no longer detects such an entry. |
| `RejoinTest` | Yes. "Refused until erased" became "set aside, and the first read is right". The deleted test concerned peers of an older release. |
| `NewerStoreTest` | Stricter: the same assertions, and two expected failures now pass. |
| `MoveAfterLossTest` | Its former expected failure now calls `restoreVoters` itself. Together with the new `restoresVotersOfShardWhoseLogDisagreesWithTheMembership`, yes. |
| `DataLossRecoveryTest` | Stricter for holds. The test against a second cluster passes only because its configuration gained `cluster_id`; without that key the defect remains, as documented. |
| `BacklogTest`, `ReplicationTest` | Two bounds changed with the design: a backlog is now stored before it is applied, and the log limit is tested instead. |
| `assertNoLoss` | It sorts the acknowledged values, but still requires each of them once and in order. Yes. |
| Other changed tests of the replica and the server | Yes. Deleted ones tested SOFAJRaft's adapters, term starts, blob files or older peers. The console's test of a refused action became a test that the action is not offered. |
| The reproductions `late-acceptance`, `late-truncated-success` and `late-success-after-expiry`, with a frozen sender | Yes, for the states that remain reachable. Assertions and controls are unchanged. |
