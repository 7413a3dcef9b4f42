# A move's target kept a copy from before an accepted loss

**Found by** the storage tester.

**How it showed.** A server copied a shard while two voters lost their disks. The loss was accepted and the move completed. At the next reboot that server
refused its current disk, and its peers waited for it.

**Cause.** Only voters are told of an accepted loss, and the leader added the target with whatever it had copied. That copy can also hold writes that
were given up, because the target has no part in the floor.

**Fix.** A replica that is no voter discards a copy from before an accepted loss, and copies the shard again. It learns of the loss when it rejoins,
or from the leader, which adds no target that lacks the accepted term.

**Rejected.** Sending the term to the target without a new copy. It would vouch for the lost writes, and the leader cannot compare entries that it has released.

**Test.** All four cases of `MoveAfterLossTest` failed before their fixes. With lost writes in the copy, the move never completed.

**Cost.** A second copy, and one field in position requests. After an accepted loss, the move to a target of an older release can wait until that server is upgraded.
