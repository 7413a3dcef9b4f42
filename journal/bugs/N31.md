# N31: A restarted leader never committed with a follower that lacked 40 MiB

The replication tester restarted one server while the other had a backlog of 50 MB. The follower stopped at 42 MB, and every request got 503.

**Cause.** The Raft library keeps entries in memory until they are applied, and refuses more beyond 40 MiB. A restarted leader commits nothing until
the follower has its whole log.

**Fix.** A follower that is at the limit, has applied every committed entry and has synced the rest drops them from memory. The library reads them
from the log later.

**Test.** `UncommittedBacklogTest` timed out before the fix.

**Cost.** One more call of a private library method.

Rejected by reasoning: a higher limit only moves the failure, and a saved commit index would lag behind by an unbounded amount after a rejoin.
