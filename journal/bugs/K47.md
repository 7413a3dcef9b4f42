# K47: A reboot during another region's outage stops the shard

An audit of the promises listed it. The rebooted server waits until the region returns or an operator confirms its disk.

**Cause.** Let A be down, B rebooted and C behind. In one history B has its own disk. In another, A and B committed a write that C never received, and
B came back with a copy from before it. B and C have the same files and messages in both. Any rule that lets them commit in the first loses an
acknowledged write in the second, which P7 forbids.

**Fix.** None is safe without evidence from outside the disk that survives a reboot. Inode numbers and a record of a clean shutdown are part of a
volume snapshot. C cannot vouch either: A and B can have elected a leader without it.

**Test.** `RejoinTest.commitsAfterRebootWhileAnotherNodeIsDown` is an expected failure. `waitsWithOldDiskForOnlyOtherHolderOfWrite` shows what the
wait protects.

**Cost.** Availability, until `--confirm-disk-current`.
