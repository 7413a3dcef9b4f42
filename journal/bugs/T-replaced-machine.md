# A replaced machine returned with its marker, and acknowledged writes were lost

- **Status:** fixed by `MarkerGenerations`. `ReturnedDiskTest.formsNoQuorumWithReplacedMachineWhoseOnlyPeerHasMissedWrites` was an expected failure, and now passes. `RelayedReplacementTest` has the same sequence on sockets, through a relay.
- **Found by:** the [review of the lineage](../lineage.md#independent-review-of-dated-branches), on real servers.
- **Sequence:** an empty machine replaces a1 under the same name. It acknowledges writes with b1 while c1 is down. Then it and b1 stop, and the old machine returns without a reboot.
  It forms a quorum with c1. In the run, 14 acknowledged starts were gone and 14 calls were repeated.
- **Cause:** a marker shows that its disk was not rolled back, but not that no other disk has served under that name. No loss was accepted, so there is no branch that could show it.
- **Fix:** a marker has a generation, which increases at each start without a joined shard. Every envelope carries the sender's, and the latest that the sender knows of the recipient.
  A server saves a higher generation before it processes the envelope, and drops envelopes of a lower one. A server that learns of a higher generation of its own name revokes its marker, and rejoins like a disk that has lost records.
  The new machine needs every other voter's answer to join, so every later quorum with the old machine includes a server that knows.

| Option | Verdict |
|---|---|
| A random ID in the handshake, and a list of each node's earlier IDs (the first proposal) | A peer that was itself replaced later has never seen the old ID, and takes it for a new one. Relayed messages and open connections each need a check of their own. |
| An ID for each disk in the core | It needs a durable write in the rejoin's answer, and changes every seed. |
| **An ordered generation in each envelope** | Chosen. The maximum merges any two tables, so a rejoin's answer passes the whole table on. Relays and processes that never stopped need nothing else. It adds 20 bytes to an envelope. |
| Saving the table only in the data directory | A rejoin would wait for each peer's sync, and fail beside a full disk. |
| Saving it only beside the marker | Enough for a peer that reboots, because that one rejoins. Not enough for one that starts with `--confirm-disk-current`, so a copy follows within 250 ms. |

A generation starts from the wall clock, but no clock decides: a new machine whose generation is too low is told so, and takes a higher one.

**The first version lost writes in an independent check** on real servers, which it passed in six other variants. The replacement and b1 acknowledged writes, b1's disk was lost, and the old machine returned beside c1.
If the empty b1 had its answer before c1 fenced it, b1 joined on that answer. Otherwise the old machine counted as merely rebooted. Both times the shard continued without the operator, although the replacement's disk was intact.
A fenced machine now records that its logs have lost records, and a rejoin starts again when a voter's generation rises. `ReturnedDiskTest.reportsLossIfReplacedMachineReturnsBesideEmptyDisk` failed first in both orders.

**The price.** Starting an empty machine under a running node's name revokes that node's marker, even if the new one never joins. It then counts as a disk that has lost records, so during another outage it waits for that to end.

**What stays assumed.** Two replaced machines that reach only each other form a quorum. An old machine that was rebooted is an [old copy](../../docs/promises.md) like any other. A replacement that starts with `--confirm-disk-current` skips the rejoin, so a voter that is down does not learn of it.

**A changed test.** In `ReturnedDiskTest.retainsNewWritesIfTwoDisksWithEarlierBranchOfTheirOwnReturn`, the two returned machines now lose their markers at the first contact.
It requires the reported conflict before the current server stops instead of afterward, and afterward that neither has joined.
