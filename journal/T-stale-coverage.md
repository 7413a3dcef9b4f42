# `short/partition-then-crash` sometimes had no stale work to refuse

**Found by** a full test run on an idle machine.

**How it showed.** "No stale commit or call was refused". No promise was violated.

**Cause.** The check needs a call that is open in region a at the isolation and whose successor is ready at once. At 75 calls/s that is chance. The
count of withheld calls had a mean of 6.1 in 30 runs, with a minimum of 1, and of 6.2 in 17 runs of 866e7f8. A Poisson count with that mean is 0 in
one of 450 runs.

**Fix.** The test was wrong, and is replaced: the airline is slow for the 2 s before the isolation, as in `host-pause`, so more calls are open. The
seed, the other faults and every limit are unchanged.

**Rejected.** Counting calls that become ready after a sleep would weaken the check, because the checker cannot know that region a still owned their
tasks.

**Test.** The scenario. In 12 runs the count was 9 to 22, with a mean of 13.3, and all passed. In 16 earlier copies that shared all 32 cores of a
disturbed machine, 14 passed. The other two listed effects when leaders changed during the warm-up, before any fault (see [K56](K56.md)).

**Cost.** None.
