# K42: A witness and a lagging replica cannot restore a shard

An audit of witnesses found it. B lags, C loses its disk and joins as a witness, and A then loses its disk.

**Cause.** The writes that B lacks were on A and C only. Both disks were lost before any other had received them. The log of A also grows while C is a
witness and B is down, because it is the only way to a second copy of the state.

**Fix.** None. Until those writes are copied they exist only on A, whatever C reports. Delaying the join of C would not shorten that time, and would
stop the shard if B fails. The shard stays unavailable, and gives no wrong answer.

**Why no fix is possible.** Let A and C commit a write that B has not received, and erase C. The write is now on A alone until A has sent it, in entries
or as a checkpoint, and no rule makes that take no time. If A is erased first, no disk has the write. Every continuation would then forget it, so only
waiting gives no wrong answer. The retained entries cannot be released either: while one replica is a witness and one is down, they are the only second copy.

**Test.** `RejoinTest.recoversFromLossOfOnlyStateWithWitnessAndLaggingReplica` is an expected failure.

**Cost.** An operator must wait until a server is ready before erasing another.
