# A shard waits for a deleted voter after a loss was accepted with an outdated membership

- **Status:** open. `RaftSimulationTest.finishesMoveAfterLossWasAcceptedWithOutdatedMembership` is expected to fail. No safety check fails. It has not been tried on real servers.
- **Found by:** seed 866833 of the [million](../later-seeds.md#the-million-seeds), in `FaultSequence.acceptLossBesideDeposedLeader`.
- **Sequence:** the shard has moved from a, b, c to a, c, d. The disks of a, b and c are erased, they start with the first membership, and an operator accepts the loss while d is unreachable.
  The current membership then arrives, and b deletes its replica. a and c elect a leader with the voters a, b, c, which starts to repeat the move. Both lose their markers before it ends, and wait for b's answer forever.
- **Cause:** an empty log keeps the voters of the assignment with which it started, and a server deletes a replica that the membership does not name, although the new log does.
- **Proposed fix,** untested: a replica with an empty log rejoins when its assignment names other voters. It then finds d's log, or repeats the lost assignment.
  It changes the core, and was found too late for another million seeds.
- **Workaround,** by reading: accept a loss only when every server that still runs is reachable. Once the shard waits, restart the rebooted servers with `--confirm-disk-current`.
