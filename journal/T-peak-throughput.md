# `zimlo` completes 10% fewer calls with the fixes (open)

**Found by** six alternating runs of the unchanged `scenarios/zimlo.yaml` on 32 AMD EPYC cores. None had a violation. The scenario requires 28,500 calls/s.

| Commit | Calls/s | Takeover, s | Call delay p99, ms | CPU per call, µs | Steal time |
|---|---|---|---|---|---|
| 866e7f8 | 28,446, 28,974, 28,987 | 163.7, 103.0, 109.8 | 1,010, 575, 558 | 567, 525, 522 | 2.0%, 0.1%, 0.0% |
| 67b8e3e | 25,988, 25,960, 25,755 | 3.0, 2.2, 38.6 | 425, 438, 533 | 576, 581, 581 | under 0.1% |

In all six the harness lagged, so latencies are imprecise.

**Cause.** Unknown, and no fix was tried. The rate is the same in all three runs while delays are lower, which suggests refused starts.
The disk had 80 GiB free where the scenario asks for 100, so the larger reserve of [K31](K31.md) is the first thing to check.
The per-parser tables of [N8](N8.md) may explain some of the CPU.

**Test.** `scenarios/zimlo.yaml`.
