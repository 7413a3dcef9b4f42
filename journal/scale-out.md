# More servers in a region

**Question.** Do three times the servers carry three times the load, with the same takeover time?

**One 32-core machine,** two pinned cores for each server and its worker, both runs at once.

| Run | Calls/s | CPU µs a call on three / two regions | Call delay p50/p99 ms | Takeover s |
|---|---|---|---|---|
| 3 servers | 3,006 | 1,286 / 921 | 60/118 | 1.64 |
| 9 servers | 9,059 | 1,218 / 982 | 61/125 | 1.71 |

The first attempt had 1,000-byte payloads and filled the machine's 24 GiB of disk after two minutes. These runs had 100 bytes and 128 MiB between snapshots.

**Idle cost.** With 30 servers and 30 workers, a server used 0.16 to 0.20 cores. With the scenario's 300 workers, every worker connected to the first server, but it was not ready
within 120 s. The cause was not found. The harness's packet forwarder is a suspect: it has four threads, and already used 2.15 cores with 30 workers.

**Still open.** Does 90,000 calls/s hold on nine servers of eight cores? That needs over 72 cores, so only several machines can answer it. They would also
show whether separate disks remove the slow syncs of the full-size runs. And do memory, disk use and call delay stay level for 15 minutes on two regions,
and for 30 minutes on a lossy network? One machine's disk cannot hold three replicas for that long.
