# Full-size payloads saturate the surviving regions

**Problem.** The runs of [peak-load.md](peak-load.md) had 150-byte requests and replies. With 1,000 bytes,
three regions write 400 to 800 MB/s to their shared disk, and two regions have almost no idle CPU.
The problem is not solved. [Performance](../docs/performance.md) describes the machine.

## Attempts

Every row is a single run, with a timeout of 205 or 215 s. Runs A1 to A6 had a profiler attached and a 35 s
preload, and a bug in the summary script lost their reports. Later runs preloaded for 60 s.

| Run | Configuration | Shards | Fault | Result |
|---|---|---|---|---|
| A1 | Baseline | 24 | Not reached | Timed out with 310,000 tasks overdue. First run on its machine. |
| A2 | Short pauses | 24 | Crash of a | Failed; 35,000 overdue after 21 s |
| A3 | Baseline | 24 | Not reached | Timed out with 74,000 overdue |
| A4 | Short pauses, workers on ZGC | 24 | Isolation of b | Warm-up of 176 s; timed out with 31,000 overdue |
| A5 | Baseline | 12 | Crash of c | Passed; a stall of about 9 s, and another that ended between 18 and 21 s |
| A6 | Short pauses | 12 | Crash of c | Failed; 38,000 overdue at the fault, with 23 ms for a disk write |
| B1 | Final | 12 | Not reached | Warm-up of 193 s; timed out with 22,000 overdue |
| B2 | Final | 12 | Isolation of b | Passed; takeover 10.7 s, call delay 239/1,692 ms, 568 µs a call |
| 1 to 7 | Final | 24 | Various | In [Performance](../docs/performance.md#runs): two passed, with 7.3 and 10.0 s |

**Short pauses** is huge pages, `MaxTenuringThreshold=1` and `MaxGCPauseMillis=40`. It was rejected. Median
pauses fell from 77 to 35 ms in a server and from 165 to 71 ms in a worker (A5, A6). But collections were four
times as frequent and used 0.59 instead of 0.26 cores, and the server's heap grew to its limit of 12.6 GiB,
probably because the state of open calls was promoted.

**Final** is three changes, measured only together:

1. *Huge pages for the heap and for `malloc`, and `MaxTenuringThreshold=1`.* In the finished runs, median pauses
   are 39 to 63 ms in a server and 121 to 179 ms in a worker.
2. *Three RocksDB background jobs on 8 cores, instead of eight.* Equally loaded shards reach their flush and
   compaction thresholds together, and could occupy every core.
3. *A weakly referenced cache of history prefixes*, so that a polled task reads only its new events. The read
   threads used 0.77 to 0.92 cores in the finished runs, and 0.81 to 1.12 before, by a different method.
   RocksDB's blob cache was the first choice, but its Java API has no setter for it.

The evidence for a gain is weak. With 24 shards the baseline reached its fault in neither of two runs, and
the final configuration in six of seven, but the slower preload may explain that.

## Wrong guesses

- *The overload detector misreads ZGC's pools.* Its code selects only the old generation. This was not tested.
- *Twelve shards take over faster.* They saved 10% of the CPU, but took 10.7 s against 7.3 s.
- *A machine's first run is slow because its memory is touched for the first time.* After 110 GiB had been
  written and freed, the first run still waited 486 core-seconds for the host, against 281 and 326 without.

## Where the time goes

| Phase of a takeover | Ends after, runs 2 and 5 | Runs 4, 6 and 7 |
|---|---|---|
| First election | 0.7 to 0.8 s | 0.7 to 0.8 s |
| Last handover to the other survivor | 1.2 to 1.7 s | 1.6 to 3.7 s |
| Calls/s first exceed 30,000 again | 6 to 7 s | 7 to 9 s |
| Under 0.1% of the tasks are overdue | 7.3 to 10.0 s | Not while under load |

A surviving server in run 2 used these cores: shard threads 1.27, HTTP and worker connections 1.08, history
reads 0.77, gateway 0.55, flush and compaction 0.50, garbage collection 0.31, compiler 0.27, peer I/O 0.23.

## Open

- Run 4 violated P6 for 1,996 tasks. Its records were not kept, so it is unknown whether they were late or stuck.
- All three crashes with the final configuration failed to recover, against one of three isolations. The
  cause is unknown.
- A status read without payloads still reads every payload of the task, and competes with history loads
  during a takeover. Separate keys for payloads, or refusing reads while loads are queued, are the next things to try.
