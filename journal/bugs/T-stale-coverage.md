# `short/partition-then-crash` sometimes had no stale work to refuse

**Found by** a full test run on an idle machine.

**How it showed.** "No stale commit or call was refused". No promise was violated.

**Cause.** The check needs a call that is open in region a at the isolation and whose successor is ready at once. At 75 calls/s that is chance. The
count of withheld calls had a mean of 6.1 in 30 runs, with a minimum of 1, and of 6.2 in 17 runs of 866e7f8. A Poisson count with that mean is 0 in
one of 450 runs.

**Fix.** The test was wrong, and is replaced by one with 8 starts a second instead of 5. The tasks, the providers, the seed, the faults and every
limit are those of 866e7f8.

**Rejected.** Counting calls that become ready after a sleep would weaken the check, because the checker cannot know that region a still owned their
tasks. A slow provider as a fault before the isolation raised the count, but a second tester showed that the checker then excuses that provider's
earlier calls. A higher latency for two providers left 23% of the tasks without a real sleep or signal wait instead of 2%, even with longer tasks.
70c0cfe has that weaker version.

**Test.** The scenario. In 16 runs on two cores the count was 8 to 24, with a mean of 13.3, and all passed.

**Cost.** The scenario uses about 1.4 of its two cores.
