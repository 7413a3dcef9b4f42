# K54: stalls that were observed once or twice (open)

**Found by** the promise auditor and by long runs. Their logs were not kept, so each observation was tried again on a machine with 32 cores.

| Observation | Result |
|---|---|
| Twice a server answered no HTTP request for 20 s, on an overloaded machine. | In `slow/slow-overload` at a92944d, one start got no reply from any region for 14 s, while the event loops were saturated. That is [K48](K48.md), which may also explain the two observations. |
| On four cores, three scenarios listed effects without a fault. | Reproduced at 91a07af: 4,688 effects in 20 minutes at 3,000 calls/s on 2 cores a region, while other tests shared the processors and the disk. Syncs took up to 751 ms and leaders changed often. That is K48 too. No other rule was violated. |
| Workers stalled every 600 s, and lost their sessions. | Not reproduced. In that run no lease expired, the workers' collections of the old generation had no such period, and their longest pause was 1.0 s. |
| `random-faults` with seed 2 stalled for 25 s, and later for 43 s. | On 8 cores at 91a07af it passed, with a takeover of 2.2 s. On 2 cores a power loss had followed 10 s after another region's restart, which would be [K47](K47.md) if that region had not rejoined. Those logs were not examined. |
| One call had no outcome at the end of `peak-link-cut`. | The run ended 22 s after the cut, and a lost reply takes 30 s to time out. It was not run again. |

**Fix.** None. **Test.** The expected failures of K47 and K48. The stall every 600 s has none.
