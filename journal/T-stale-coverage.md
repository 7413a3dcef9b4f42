# `short/partition-then-crash` sometimes had no stale work to refuse

**Found by** a full test run on an idle machine.

**How it showed.** "No stale commit or call was refused". No promise was violated.

**Cause.** The check needs a call that is open in region a at the isolation and whose successor is ready at once. At 75 calls/s that is chance. The
count of withheld calls had a mean of 6.1 in 30 runs, with a minimum of 1, and of 6.2 in 17 runs of 866e7f8. A Poisson count with that mean is 0 in
one of 450 runs.

**Fix.** The test was wrong, and is replaced: two providers take 1 s instead of 0.3 s, so more calls are open, and the tasks are 6 s longer. The seed,
the faults and every limit are unchanged.

**Rejected.** Counting calls that become ready after a sleep would weaken the check, because the checker cannot know that region a still owned their
tasks. A slow provider as a fault before the isolation raised the count, but a second tester showed that the checker then excuses that provider's
earlier calls. A third showed that the latency alone shortens the sleeps and signal waits, hence the longer tasks.

**Test.** The scenario. In ten runs the count was 6 to 13, with a mean of 10.1, and all passed. That mean gives 0 in one of 24,000 runs.

**Cost.** The scenario takes a few seconds longer.
