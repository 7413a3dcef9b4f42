# N35: A failed second start invalidated the running server's marker

The operations tester ran a server command again with another data directory. It failed on the port, and a later restart of the real server waited for
a lost region.

**Cause.** The marker had no lock, and recovery overwrote it before the ports were bound.

**Fix.** The marker is locked. A process whose log does not match it leaves it unchanged until a shard joins, which needs the peers.

**Test.** `RejoinTest.refusesSecondProcessWithSameMarker` and `retainsMarkerAfterStartWithOtherDirectoryThatNeverJoined` failed before the fix.

**Cost.** None.

Rejected by reasoning: binding the ports first. Peers would see a live server during the whole recovery, and delay their elections.
