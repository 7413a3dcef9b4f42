# Comparing CPU costs on a machine whose speed varies

**Problem.** The same build used 4.0 and 5.05 cores a server in two runs five minutes apart. A change of a few percent is invisible between runs, and earlier
conclusions from single runs were partly noise.

**Method.** Give the three regions equal shares of the clients, and each its own build or JVM options, in one run. They then share the machine's speed at every moment.
Regions with nearly equal settings differed by about 2%, which is the method's resolution. It needs compatible formats, and says nothing about latency.

## Results

Cores of a server at 30,000 calls/s with payloads of 450 to 600 bytes, over 30 to 40 s. Each row is one run.

| Change | With | Without | Other effect | Kept |
|---|---|---|---|---|
| Array-backed sets of calls and runnable tasks, writes every 2 s, worker messages encoded by the shard thread, a reused buffer for the canonical form, cheaper routing ticks | 4.86 | 5.00 | Allocation 691 against 755 MB/s. Each part alone is below the resolution. | Yes |
| HotSpot's default trap limits | 3.98; 4.55 | 4.01; 4.84 | [Deoptimization](deoptimization.md) at a takeover | No |
| Trap limits of 1 | 5.05; 4.72 | 5.05; 4.83 | Not tested in a takeover | No |
| `InlineSmallCode=1000` | 4.87 | 5.04 | 60 s of compilation instead of 81 | Yes |
| `InlineSmallCode=1200`, `FreqInlineSize=120` | 4.78 | 4.83 | 45 s of compilation instead of 75, but 3% more outside the collector | No |
| `InlineSmallCode=600`, `FreqInlineSize=80`, `MaxInlineLevel=9` | 5.05 | 4.84 | 35 s of compilation | No |
| The parallel collector | 5.14 | 5.05 | Median pause 77 against 50 ms | No |
| A young generation of 2.8 GB | 3.96 | 4.01 | 2 GB more heap | No |
| `GCTimeRatio=49` | 4.96 | 4.86 | Evacuation 0.11 against 0.18 cores, and 2 GB more heap | No |
| [History chunks](history-chunks.md) | 5.04 | 5.16 | No gain over the simpler code | No |

**What this says about the limit.** The kernel has 20% of a region's busy time, mostly wake-ups, socket calls and zeroing pages for flushes. No function in user space has 4%.
Apply costs about 7 µs a command, which fits some 25 dependent cache and TLB misses. Removing instructions or allocations therefore gains little.
