# The CPU time of a start

**Problem.** A server needed about 10 CPU-seconds to become ready, and 5 more for its first tasks. `corrupt-log` missed its time limit, probably because restarting JVMs
starved the survivors on four shared cores.

## Profile

async-profiler, over a restart with 24 shards and the first 24 tasks:

| Share of the CPU time | Server | Worker |
|---|---|---|
| JIT compilers | 47%, two thirds of it in C2 | 47% |
| Loading and linking classes and lambdas, in all threads | 20% | 28% |
| picocli inspecting every subcommand | 3.7% | 11% |
| Reading the configuration | 3.1% | |
| Configuring Logback | 2.2% | 5.4% |
| Extracting and loading RocksDB's library | 1.4% | |
| The replicas' threads, which open 24 stores | 3.9% | |

The last five rows include their class loading. Opening the shards is cheap: an empty data directory cost about as much as an existing one.

## Options

Cumulative CPU-seconds of one server and one worker in a cluster of three on loopback. Each row is one run on two cores that other work shared, so differences of a second are noise.
The first tasks are 24 plans with one effect and one sleep.

| Variant | Server listens | Is ready | First tasks done | Worker |
|---|---|---|---|---|
| Before, empty data directory | 7.7 | 10.4 | 17.1 | 5.4 |
| Before, existing data directory, as below | 10.0 | 11.6 | 16.8 | 6.0 |
| Only the selected subcommand is built | 8.3 | 9.4 | 14.1 | 4.7 |
| Only an AOT cache, recorded from this workload, with method profiles | 5.6 | 6.5 | 11.1 | 4.3 |
| The same without method profiles | 3.4 | 4.0 | 7.0 | 2.9 |
| **Chosen:** one subcommand, and the cache of `create-aot-cache` | 4.3 | 5.0 | 7.5 | 2.7 |
| The same, empty data directory | 3.6 | 6.5 | 11.3 | 3.2 |
| The harness's options for shared cores: before, two runs | 3.7, 4.9 | 4.2, 5.8 | 6.1, 8.3 | 2.7, 3.2 |
| The same, chosen | 2.5 | 3.1 | 5.1 | 2.0 |

With the cache, the compilers still have half of the time, and no step of the start has over 3%.
`corrupt-log` passed at `bdd24f0` on four cores, with no stall after the return. That is one run, and most runs without the cache had passed too.

**Method profiles** (JEP 515) make the JVM compile at once what was hot in the training run. A short run's profiles cost 4 s and gained nothing here. Profiles from a run at peak
might shorten the warm-up of a restarted region, but a build cannot record those. Those of a longer training run [prolonged it](return-time.md#the-compilers). So the cache does not address [cold code at the next fault](leader-balancing.md#a-successor-that-has-just-started).

## Who creates the cache

| Option | Verdict |
|---|---|
| A CDS archive at the first exit, as for client commands | A server that is killed or crashes writes none. Not measured. |
| Recording a server's first run | The same, and recording raised the CPU time to 30 s. |
| A training run before or beside a server's first start | It takes 25 to 38 s, more than it saves in that start. |
| In the package | The cache is valid for one build of the JVM. |
| **In a checkout's build, before a fault test, and as an installation step** | Chosen. One cache serves servers and workers, with G1 and with the serial collector. |

## Damaged caches

With `-XX:+VerifySharedSpaces`, JDK 25.0.3 ignored a missing, empty or truncated cache, and one with random bytes in the middle. But random bytes near the end stopped it with
"Unable to use AOT cache". `bin/baton` therefore checks a checksum of the contents itself, together with the sizes and times of the JARs and the JDK's modules. That takes under 50 ms.
