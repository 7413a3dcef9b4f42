# `zimlo` completes 10% fewer calls on a disk of 80 GiB

**Found by** six alternating runs of the unchanged `scenarios/zimlo.yaml` on 32 AMD EPYC cores. None had a violation. The scenario requires 28,500 calls/s.

| Commit | Calls/s | Takeover, s | Call delay p99, ms | CPU per call, µs | Steal time |
|---|---|---|---|---|---|
| 866e7f8 | 28,446, 28,974, 28,987 | 163.7, 103.0, 109.8 | 1,010, 575, 558 | 567, 525, 522 | 2.0%, 0.1%, 0.0% |
| 67b8e3e | 25,988, 25,960, 25,755 | 3.0, 2.2, 38.6 | 425, 438, 533 | 576, 581, 581 | under 0.1% |

In all six the harness lagged, so latencies are imprecise.

**Cause.** The three servers share a disk with 80 GiB free, where the scenario asks for 100. In a run at 19396fa they completed 29,809 calls/s before the crash and 29,487 after it.
The free space then fell to 14 GiB, which is the reserve of [K31](K31.md) at this load, and from that moment they refused starts. The previous reserve was 2 GiB.

**Fix.** None: the reserve lets the live tasks finish, and this is its cost. No run with 100 GiB has confirmed that the scenario passes there.

**Control.** With requests and replies of 500 bytes, at least 36 GiB stayed free, and all six alternating runs passed. The steal time was at most 0.8%.

| Commit | Calls/s | Takeover, s | Call delay p99, ms | CPU per call, µs |
|---|---|---|---|---|
| 866e7f8 | 29,916, 29,922, 29,917 | 2.19, 1.91, 1.65 | 312, 331, 344 | 503, 494, 494 |
| 2862baf4 | 29,916, 29,916, 29,914 | 2.06, 2.31, 1.80 | 306, 281, 291 | 515, 515, 500 |

**Failed control.** With a retention of 15 s, the free space still fell to 13.1 GiB, and 9efd0ef completed 26,132 calls/s.

**Wrong guess.** That the fixes cost much CPU. One profiled run each at 15,000 calls/s took 1,098 µs for a call at 6ae2547 and 1,123 µs at 866e7f8.
The [second pass](T-strict-mapping.md) over typed values came later, and is not measured.

**Test.** `scenarios/zimlo.yaml`.
