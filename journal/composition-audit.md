# Independent check of child tasks, updates, schedules and backups

The checker wrote none of the code. Servers and workers were separate processes, in clusters of 3 servers and 3 shards on saturated cores, so nothing here measures speed.
Runs were judged by HTTP replies and by the record of a mock provider. All used one development build of 0.2.0, which precedes the fixes of the defects below.

## Method

| Workload | Each one | Checked |
|---|---|---|
| Parent | A plan with two parallel children, a grandchild, a signal from each child and an update. Every third one fails last and compensates. | The exact set of calls and compensations, both signals, and the final state |
| Counter | SDK code that makes one call for each update, replies with its count, and continues as a new run after five | The answers are 1 to N for N calls, and a repeat gets the same answer |
| Schedule | An interval of 2 s | One call for each due time, without a gap |

These call a provider without deduplication. A repeat is a second call with the same contents, whatever its key.
After a kill, the script resolved each unresolved effect from the provider's record, or resent it if the record lacked it.

## What held

| Run | Size | Result |
|---|---|---|
| Upgrade from 0.1.0 after SIGTERM, old workers | 766 tasks | No violation of the earlier upgrade check |
| Upgrade after SIGKILL, rebuilt workers | 779 tasks | The same |
| Parents on an upgraded cluster with workers of 0.1.0 | 12 parents | A task that reaches an old worker is suspended with `unknown field "child"`, which does not name the worker's release. It stays so after that worker's upgrade. After a retry all finished correctly. An update to a task of an old worker was pending, and then rejected when the task ended. |
| SIGKILL of one server, an empty disk on the second, and SIGKILL of the third while the second copies its archives; twice | 242 parents, 1,011 updates, 289 scheduled tasks, 7,500 finished tasks | Nothing lost or repeated. Of the starts and updates repeated at the replaced server, 285 were answered while an archive was incomplete and the third server was down, all correctly. |
| Restore and `reconcile`, with `task_id` and `step_name` in the records; twice | 157 restored parents, two schedules | Every parent finished, and no call of a parent, child or schedule was repeated. |
| A truncated file, a truncated manifest, a missing file; another cluster's ID, name or shard count | | Each restore was refused with its cause, and left no data. |
| About 170 requests and commands with typing mistakes or boundary values | | No 500. The errors were clear, except for defects 4 and 5. |

## Defects

| # | Reproduction | Result |
|---|---|---|
| 1 | Back up a counter, let it continue through five more runs, restore, repeat the updates and reconcile. The records name the task as `GET /v1/effects/KEY` does, `ID@NUMBER.baton-run`, and the last run has made no call. | **25 effects were repeated, with exit code 0.** The records were accepted but attributed to no task, so the counter was released. One run. With one record under the plain ID it stayed held. |
| 2 | The same with the documented records: `effect_key` alone, or with the plain ID | Nothing repeats, but `reconcile` never releases the task (exit code 6). It waits for a call that an earlier run has completed, because it reads only the current run. |
| 3 | As 2 | Runs that start again after the restore can have other keys. In 3 of 3 tasks the preview counted an applied call under `TO_SEND`. An operator who settles by key, as backup.md suggests, would send it again. |
| 4 | `"cron": "0 9 * * SUN-THU"` | 400, `Invalid range! [7,4]`, for a standard expression. Changed in d3f66fa3, which was not tested here. |
| 5 | `baton cluster backup --output file`, where `file` is a regular file | The whole error is `baton: file`. |

Defect 1 was then fixed by keeping such a task held, and 2 and 3 are [documented](../docs/backup.md). Defect 5 is open.

Two further observations:

- A provider does not receive a child's ID unless the code sends it, so an export may have only keys. With such a file, 18 of 31 tasks stayed held, among them 6 of 18 parents, and the exit code was 6. Nothing was repeated.
- With links of 200 KB/s that buffer 4 MiB, a replaced server logged `No peer supplies the archive` for every shard although both peers ran, and restored none within 120 s. At 3 MB/s it caught up.

Two runs did not count: that one, which ended before the second failure, and a first upgrade after SIGTERM, whose script failed on an empty set of clients.

## Not tested

Children started from SDK code, cancellation and termination of parents, cron schedules across a fault or a change of daylight saving time, settling held tasks by hand,
a server's failure during a backup, a restore onto other nodes, secure mode, and the fixes. The [seventh audit](promise-audit.md#seventh-audit) covers these.
