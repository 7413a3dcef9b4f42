# K22: tasks stall after a region's return or loss at full load (partly fixed)

**Found by** the full-size runs of `main-job`.

## How it shows

All runs had 32 cores. The violations of P6 are tasks that were idle for over 10 s at their final read, and none of P1 to P5 was violated. The harness lagged in the two runs of `main-job`.

| `main-job` at 9efd0ef | Calls/s | P6 | Takeover s: crash, return, isolation | Longest call delay s | Steal time |
|---|---|---|---|---|---|
| Seed 90210, region b | 26,312 | 7,272 | 41, 77, 83 | 69 | 5.9% |
| Seed 90211, region a | 24,540 | 15,143 | 111, 160, 80 | 66 | 0.8% |

The released harness cannot run `main-job`, so both versions ran it alternately without `derived_requests`. The disk fell below the reserve of [K31](K31.md), so the newer code refused more starts.

| Commit | Calls/s | P6 | Takeover s of the return | Of the isolation | CPU per call, µs |
|---|---|---|---|---|---|
| 866e7f8 | 23,632, 26,031, 25,329 | 2,758, 12,989, 11,339 | 131, 138, 135 | 51, 58, 55 | 792, 692, 739 |
| 531ee30 | 23,393, 21,533, 24,230 | 399, 10,571, 176 | 74, 144, 62 | 42, 65, 34 | 783, 891, 767 |

## Causes

- **A quota for each tick.** A leader sent at most 64 of a provider's waiting calls in a tick, and new calls queue behind them. An overloaded shard ticks 4 or 5 times a second,
  which allows 320 calls/s where the largest provider needs 625. That was measured on [the code of 86bc872](region-return.md), which had the same scheduler.
- **No spare CPU.** The busiest region's server and worker used about 7.3 of its 8 cores over a run, and each worker paused for 15 to 44 s in all to collect garbage.

## Fix

The quota follows the time since the last tick. The runs above predate that, and its effect at full load has not been measured. The CPU use is unchanged.

**Test.** `CallFairnessTest.sendsWaitingCallsAtTheSameRateWhenTicksAreRare`, which failed first. `scenarios/main-job.yaml` shows the remainder.

**Cost.** A late tick can start up to 2,048 calls of a provider instead of 64.

**Wrong guess.** That the fixes had made the workers' tasks larger. The class histograms of 866e7f8 and 0c90c01 show 59 MB for 1,200 tasks in both.
