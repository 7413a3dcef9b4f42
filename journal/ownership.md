# Ownership is bound to a session and a term

**Problem.** A worker and a leader exchange updates and notifications. Either can fail, and messages
between them can be lost. After a region loss, 130,000 tasks need a new owner within two seconds.

**Options, compared on paper.**

1. A lease for each worker process that survives elections and reconnections. Both sides then need
   acknowledgements and retransmission, and a new leader either waits for the leases of workers that
   died with the old leader or has its followers track workers too.
2. Ownership of one connection, granted by one leader. Any loss ends it.

**Decision: 2.** The leader's region changes at almost every election, and owners follow the leader,
so option 1 would transfer the groups anyway. With option 2 no message is ever resent, a new leader
waits for no worker lease, and one heartbeat for each connection serves all shards. The cost is that a
reconnection reloads the tasks that then wake, once each.

`TakeoverTest` counts the journal's cost of a takeover: one entry with one command, for 100 and for
10,000 waiting tasks.

**Which tasks does a new owner load?** "Those with no open step" is wrong. If the old owner had saved
only the first of two parallel steps, the second would wait for the first, which may be a 30-minute
signal. Each update therefore says whether the code is blocked, and how many completed steps it has
seen. A task is loaded unless that count is current.
