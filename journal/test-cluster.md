# The test cluster

## Problem

Fault tests need silent failures, delay between regions, lost unsynced writes and wrong clocks, on a machine without root, `netem`
or a C compiler. Options marked "not built" were rejected by reasoning.

## Network

| Option | Verdict |
|---|---|
| TCP proxies on loopback | Not built. A proxy acknowledges data itself, so retransmission, backoff and one-way cuts would not be real. |
| veth pairs for clients and providers, TUN only between regions | Not built. It needs netlink and a second way to cut a link. |
| A TUN pair for every two namespaces, with one forwarder thread for each direction | Chosen first. It took 0.10 cores at 660 calls/s and 1.9 at 30,000, delivered packets up to 0.2 ms early, and would need 930 threads and 15 GB for 30 servers. |
| The same pairs on one thread, or on four with spare cores, that runs at most every 0.5 or 0.2 ms | Chosen. No packet is early. |

The forwarder is a process of its own, so that a collection pause of the load generator is not a partition. A user namespace may not
raise a TUN queue's length by ioctl, so it stays at 500 packets.

The first power-loss run reported a P3 violation: a call with the old epoch arrived 13.7 s after the crash. The killed server's socket
had survived in the namespace, and the kernel retransmitted the request after the heal. A real reboot forgets its sockets, so a crashed
host now gets a new namespace.

## Power loss

| Option | Verdict |
|---|---|
| SIGKILL | The page cache survives. |
| A preloaded library, or a device-mapper target | Not built. One needs a C compiler, and the other root. |
| Truncating the pages that `cachestat` reports as dirty | Not built. It cannot tell which part of a page had been synced. |
| A FUSE file system in memory that keeps each dirty page's synced version | Chosen. RocksDB and the log run on it unchanged. |

At first the kernel could cache no name or size, because a power loss changes them. Each path component then cost a round trip to the
FUSE server, and the resource sampler read every file's attributes each second. Now everything is cached, and a power loss remounts the disk.

## The load generator

| Symptom | Evidence | Change |
|---|---|---|
| Clients lagged 68% of the time at 10,000 calls/s, and 55% in `peak-storm` | Every lagging run used ZGC and had 12 GB resident; an earlier run without it had 0.6 GB and no lag. In the storm the lag began before the fault, while the heap grew and the machine spent up to 31% of its time in the kernel. The first access to a page is the likely cost. | G1 with a fixed young generation of 256 MiB |
| In `overload` the generator saturated on its retries | The timeout included the wait for its own event loop, so lag caused retries. Each retry built its body again: 23% of the profile against a stub that refused every start. | The timeout starts at the send, and a retry reuses the body |
| With every server down, the generator used 0.23 cores | Each unanswered probe leaves a status read, which was retried in all regions every 0.5 s. | The checker's reads back off for 3 s. The workload's requests are unchanged |

A hot spot in the providers or the generator was a wrong guess. Against a stub at 660 calls/s, each one's profile has about 0.1 cores, mostly
in the HTTP/2 library. Parsing statuses is 16% of the generator.

## Clocks

Time namespaces shift only the monotonic clocks, and libfaketime is rarely installed. A Java agent redirects wall clock reads to an
offset in shared memory. It also counts them, which shows that the fault took effect.

## Scenarios that were wrong

| Scenario | Defect | Change |
|---|---|---|
| `server-pause`, `host-pause` | A limit of 32 concurrent calls made calls overdue without any fault. | A limit of 80 fixed that, but calls over it wait without a permit, so it did not test the send lease. The limit is now the provider's HTTP/2 stream count, behind which calls with permits queue, and each pause waits for a full queue. |
| `replace-region` | The checker counted the removed server as a lost region, so it required no takeover after the last crash. | A removal ends the fault. |
| `corrupt-log` | No corruption was logged. After a reboot, damage in the last segment looks like a torn write. | Short segments put it earlier. |
| `random-faults` | A provider cut has no effect on a region that leads no shard, which ends the run. | It was removed from the mix, which weakened the scenario, and was then restored. The cut now waits until the region leads a shard. |
