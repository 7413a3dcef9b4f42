# N6: drained servers with new disks formed a second cluster

- **Found:** The tester of the server leads. Saved tasks were 404 there, and a capture repeated.
- **Cause:** All nodes of the original file were empty and agreed on a new cluster. They refused the members' connections, because their file did not name them.
- **Fix:** Each handshake carries the sender's membership, which the receiver adopts before it checks the sender. A new cluster needs 3 s of agreement, in which members reconnect. Its first member gives it a random ID. A server that meets a newer membership with another ID logs an error and is not ready, and the two clusters never merge.
- **Test:** `MembershipChangeTest.joinsExistingClusterWithEmptyDisksAndOriginalConfiguration` failed before the fix. Also `LocalMembershipTest`.
- **Cost:** A cluster's first start takes 3 s longer.

**Without contact.** If no member reaches these servers, their disks and messages equal those of a first start, so only their file can differ. The key `cluster_id` states that the cluster exists:
a server with it makes no proposal, and accepts no other ID. `DataLossRecoveryTest.createsNoSecondClusterWhileNoMemberReachesEmptyServers` passes with that key. Without it the case remains, and a server warns once its file lacks a member.
After a conflict is detected, a server of the second cluster still answers requests that are sent to it directly.

Shards need no key. Only the directories that created the cluster count their empty logs as new (`RejoinTest.createsNoShardFromThreeErasedDisks`).
