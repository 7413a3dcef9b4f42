# The small fault scenarios on baton-raft

**Problem.** Most scenarios without `peak-` had never run on this engine. 56 were started once, on the engine of their moment and on cores that other jobs shared, with a load average of 20 to 200.
A failure was repeated on four exclusive cores, or under a lower load. **No report had a violation of P1 to P5,** and 54 scenarios passed in the end.

| Scenario | First run | Cause | Later run |
|---|---|---|---|
| `server-pause`, `host-pause`, `worker-pause` | Stalls of up to 2 s, long after the fault. The same on exclusive cores. | **A defect of the gateway,** below | Passed |
| `audit/witness-power-loss` | A fault was never injected | It awaited a log line that the switch had renamed. It now awaits the restored state. | Passed |
| `audit/successive-witnesses` | 7 violations of P6 | Overloaded cores: the example's outcome was uncommitted for over the 1 s that counts as exposed | Passed |
| `flapping-region`, `replace-server`, `provider-cut`, `provider-faults`, `audit/repeated-power-loss` | A time limit | Overloaded cores | Passed |
| `kill-during-snapshot-transfer`, `replace-region`, `audit/power-loss-during-move`, `audit/secure-typed-tasks`, `audit/successive-corruptions` | No report, so no check of the promises | Overloaded cores: a JVM took up to 32 s to start | Passed |
| `grow-and-shrink` | No report | Overloaded cores | **Failed:** a stall until 2.25 s after three servers had started, on shared cores. Not repeated on exclusive ones. |
| `aged-empty-disk` | Did not start | Its generated stores were missing | **Not run** |

`audit/witness-under-load`, `overload` and the `scale-` scenarios were not run.

## The only connection

The pause scenarios allow one connection to each provider. After 1,000 requests that connection takes no more, and its replacement waited for its slowest open call.
One such connection may now overlap its replacement. `ConnectionFailureTest.replacesOnlyHttp2ConnectionWhileItsLastCallIsOpen` failed first.

**Wrong guess: the airline's queue,** because it has the highest delays and only 48 streams. Its limit of requests is a billion. The late calls were the hotel's and the email provider's.

## Partial cuts, jitter and loss

`link-cut` had a peak call delay of 235 ms. `one-way-cuts` had 617 and 1,257 ms, and with the [shorter timeout](takeover.md#a-shorter-timeout-for-a-regular-peer) and a load average of 79, 1,116 and 2,472 ms. Both runs passed.
`lossy-network`, which lasts two minutes, passed with both timeouts. Thirty minutes of 20 ms jitter ran only in `make benchmark-raft`'s simulation: no false takeover with 1% or 5% loss, or with pauses of up to 300 ms.

## On the final code

Each scenario ran once at beb279b8, with its own seed and limits, four to eight at a time on cores that other jobs shared. Of 58, **50 passed and 7 failed,** and one did not run. No report has a violated promise.

| Failure | Cause |
|---|---|
| `audit/power-loss-during-move`, twice, without a report | After the power loss, a cold server answered the harness's `GET /v1/cluster` with 429, because its HTTP threads were delayed by 1.9 and 1.7 s. `BatonMembership` takes every 4xx as final, and should retry that one. With that retry, in a build that is not shipped and at a load average of up to 225, the removal of a1 did not end before the load did. |
| `power-loss`: takeovers of up to 32 s, limit 10 s | a1 needed about 18 s to start, and had not rejoined every shard when b lost power. Those shards waited for b, as they must. |
| `old-disk`: 13.0 s; `kill-during-snapshot-transfer`: 12.8 s; limit 10 s | Not traced. They ran beside `power-loss`, while eight scenarios shared 14 cores. |
| `overlapping-provider-cuts`: takeovers of up to 21 s, limit 10 s | Not traced. The load average reached 225 during it. |
| `empty-disk`, `server-loss`: no calls after the last fault, and stopped without a report | At that load the restarted server needed about a minute to start. Region b had crashed for good by then, so its rejoin waited, as it must. |

The seven and the missing one then ran once more from the same package, on six cores each (`witness-under-load` on twelve) that only builds and the seeds shared, at load averages near 20. **All eight passed.**
Their takeovers were 9.6 s in `power-loss-during-move`, 5.9 s in `overlapping-provider-cuts`, 2.0 s in `witness-under-load`, 1.3 s in `server-loss`, and 0 in the others. The first results stand for a starved machine. The harness now repeats a 429.

## Reproductions, the README's commands and the package

All at beb279b8, unless noted. The only later change of the product is the one in the last sentence of the first row.

| Check | Result |
|---|---|
| 114 reproductions of earlier bugs | 107 pass. Six do not apply as written, and [have project tests](port-tests.md). `upgrade-with-expect` found [a race](bugs/N46-upgrade.md), which is fixed. |
| `make test` in a clean clone, on two cores | Passed in 45 minutes |
| `bin/baton demo` in a clean clone, with that fix | Passed |
| `bin/baton demo` from the package, outside the checkout | Passed |

| Scenario | Result | Takeover, s | Peak call delay, ms | Load average at its end |
|---|---|---|---|---|
| `audit/interrupted-rejoin` | Passed | 1.45 | 820 | 81 |
| `audit/loss-during-catch-up` | Passed | 8.00 | 6025 | 57 |
| `audit/pauses-during-election` | Passed | 4.17 | 3475 | 63 |
| `audit/power-loss-during-election` | Passed | 10.27 | 8270 | 91 |
| `audit/power-loss-during-move` | **Failed** |  |  | 112 |
| `audit/random-mix` | Passed | 1.71 | 1769 | 64 |
| `audit/repeated-power-loss` | Passed | 16.59 | 7389 | 99 |
| `audit/secure-typed-tasks` | Passed | 8.53 | 1505 | 95 |
| `audit/stale-workers` | Passed | 2.25 | 2068 | 94 |
| `audit/starts-after-expiry` | Passed | 2.05 | 2022 | 79 |
| `audit/successive-corruptions` | Passed | 0.00 | 830 | 90 |
| `audit/successive-witnesses` | Passed | 0.00 | 916 | 85 |
| `audit/witness-power-loss` | Passed | 16.94 | 12870 | 98 |
| `audit/witness-under-load` | Not run: it needs 12 cores | | | |
| `backup-restore` | Passed | 64.57 | 22987 | 59 |
| `clock-skew` | Passed | 0.00 | 749 | 93 |
| `composition` | Passed | 9.39 | 1302 | 123 |
| `concurrent-starts` | Passed | 0.00 | 635 | 96 |
| `corrupt-log` | Passed | 5.06 | 1047 | 225 |
| `corrupt-snapshot` | Passed | 5.15 | 1017 | 224 |
| `crash-during-move` | Passed | 0.00 | 673 | 94 |
| `empty-disk` | **Failed** | | | |
| `flapping-region` | Passed | 0.00 | 636 | 52 |
| `full-disk` | Passed | 0.00 | 590 | 43 |
| `grow-and-shrink` | Passed | 0.00 | 1006 | 53 |
| `host-pause` | Passed | 2.95 | 2230 | 54 |
| `kill-during-snapshot-transfer` | **Failed** | 12.76 | 3285 | 123 |
| `link-cut` | Passed | 0.00 | 209 | 47 |
| `long-outage` | Passed | 1.37 | 1068 | 102 |
| `long-partition` | Passed | 1.39 | 1313 | 90 |
| `lossy-network` | Passed |  |  | 61 |
| `nearly-full-disk` | Passed | 0.00 | 156 | 92 |
| `old-disk` | **Failed** | 12.96 | 3078 | 115 |
| `old-disk-without-witness` | Passed | 3.60 | 623 | 54 |
| `one-way-cuts` | Passed | 1.82 | 1767 | 52 |
| `overlapping-provider-cuts` | **Failed** | 21.29 | 10461 | 149 |
| `power-loss` | **Failed** | 31.99 | 29311 | 101 |
| `provider-cut` | Passed | 2.67 | 2564 | 115 |
| `provider-faults` | Passed | 0.00 | 823 | 57 |
| `random-faults` | Passed | 3.19 | 3195 | 107 |
| `region-crash` | Passed | 0.00 | 578 | 89 |
| `region-partition` | Passed | 0.00 | 665 | 54 |
| `replace-region` | Passed | 0.00 | 701 | 91 |
| `replace-server` | Passed | 0.00 | 714 | 64 |
| `restart-during-outage` | Passed | 4.22 | 4645 | 52 |
| `rolling-restart` | Passed | 0.00 | 409 | 47 |
| `server-loss` | **Failed** | | | |
| `server-pause` | Passed | 3.09 | 1832 | 62 |
| `short/partition-then-crash` | Passed | 0.00 | 625 | 89 |
| `short/power-loss-everywhere` | Passed | 6.56 | 6255 | 95 |
| `signal-burst` | Passed | 0.00 | 626 | 95 |
| `successive-crashes` | Passed | 0.00 | 670 | 81 |
| `successive-partitions` | Passed | 0.00 | 653 | 57 |
| `successive-worker-crashes` | Passed | 2.79 | 1743 | 62 |
| `timer-burst` | Passed | 0.00 | 932 | 95 |
| `total-power-loss` | Passed | 5.17 | 5267 | 64 |
| `worker-crash` | Passed | 0.00 | 330 | 89 |
| `worker-pause` | Passed | 2.23 | 2014 | 52 |
