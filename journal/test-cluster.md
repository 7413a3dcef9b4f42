# The test cluster

## Problem

Fault tests need silent failures, delay between regions, lost unsynced writes and wrong clocks, on a machine without root, `netem`
or a C compiler. Options marked "not built" were rejected by reasoning.

## Network

| Option | Verdict |
|---|---|
| TCP proxies on loopback | Not built. A proxy acknowledges data itself, so retransmission, backoff and one-way cuts would not be real. |
| veth pairs for clients and providers, TUN only between regions | Not built. It needs netlink and a second way to cut a link. |
| A TUN pair for every two namespaces, with one forwarder thread for each direction | Chosen. It took 0.10 cores at 660 calls/s. |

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

## Clocks

Time namespaces shift only the monotonic clocks, and libfaketime is rarely installed. A Java agent redirects wall clock reads to an
offset in shared memory. It also counts them, which shows that the fault took effect.

## Scenarios that were wrong

| Scenario | Defect | Change |
|---|---|---|
| `server-pause`, `host-pause` | A limit of 32 concurrent calls made calls overdue without any fault. | The limit is 80, and a slow provider exhausts it before each pause. Calls over the limit wait without a permit, so neither version tests the send lease. |
| `corrupt-log` | No corruption was logged. After a reboot, damage in the last segment looks like a torn write. | Short segments put it earlier. |
| `random-faults` | A provider cut has no effect on a region that leads no shard, which ends the run. | It was removed from the mix, which weakened the scenario, and was then restored. |
