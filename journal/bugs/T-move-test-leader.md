# `MoveFaultTest` waited for a leader that could not be elected

**Found by** 32 concurrent copies of the tests, of which one failed.

**How it showed.** The case with joint consensus and a follower's outage timed out after a minute.

**Cause.** The test is wrong. During that outage the follower is down and the test drops replication to the source, so the old voters have no
majority. The outage was to end after 2.5 s, but each check of its duration first waited for a leader. The case passed only if the leader stepped down
late enough.

**Fix.** The check attempts the move only if there is a leader. The other stages still require one during the outage. The faults, the filter, the limits and the assertions are unchanged.

**Rejected.** Clearing the filter before the outage would let the joint entry commit, and so end the stage under test.

**Test.** That case, with a temporary wait until the leader had stepped down: it timed out before the change and passed after it.

**Cost.** None.
