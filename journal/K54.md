# K54: unexplained stalls (open)

**Found by** the promise auditor and by long runs. Their logs were not kept.

| Observation | What is known |
|---|---|
| Twice a server answered no HTTP request for 20 s. | The machine was overloaded both times. Nobody has aimed a test at it. |
| One call had no outcome at the end of `peak-link-cut`. | The run ended 22 s after the cut, and a lost reply takes 30 s to time out. It was not run again. |
| `random-faults` with seed 2 stalled for 25 s. | On 2 cores at 19396fa it stalled for 43 s, as a power loss followed 10 s after another region's restart. A stall until the rebooted region returns would be [K47](K47.md), but its logs were not examined. With its own seed and 8 cores it passes. |
| Workers stalled every 600 s. | No periodic task of the SDK has that interval. Collections of the old generation remain the suspect. No run was long enough to show it again. |
| On four cores, three scenarios listed effects without a fault. | A server that gets no CPU for an election timeout loses its shards, and its open calls are then unknown. See [K56](K56.md). |

**Fix.** None. **Test.** None shows it reliably.
