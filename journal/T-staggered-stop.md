# Timers omitted an outage if the servers stopped one after another

- **Found by:** the tester of recorded runs.
- **Symptom:** a1 stopped 10 s before b1 and c1, and started with b1 a minute later. Every timer was late by the outage, so tasks captured after their timeout.
- **Cause:** entries record only the wall clocks that answer. Of the two regions that returned one had a record, and one clock alone never counts.
- **Fix:** a region without a record is compared with the later of the two recorded clocks, and the lower of the two estimates counts.
  One wrong clock, recorded or not, still cannot make a timer early.
- **Rejected:** keeping a silent region's record. It holds only for the term that sampled it, because log time loses an unknown amount at each change of leader.
- **Test:** `ClockTest.countsDowntimeWithARegionThatStoppedFirstWhateverItsClockGained` and `ignoresCorrectedClockBesideARegionThatStoppedFirst`.
- **Cost:** in this case a constant error has an effect. Timers are late by as much as the unrecorded clock is behind the later recorded one. If it is ahead, and the other clock
  also jumps forward during the outage, they are early by the smaller of the two errors.

## With one clock ahead (open)

- **Found by:** the cluster tester.
- **Symptom:** with c1's clock constantly 5 minutes ahead, the same sequence still omits the outage.
- **Cause:** the cost above: a1's clock is compared with c1's record.
- **Failed attempt:** 4e8797c kept a silent region's record, and added the larger change of the other two offsets at the start of a term. Those offsets include the latency of
  their requests, so the change could be negative. The server tester then ended sleeps 4 s early with one wrong clock and a slow link. An early timer is worse than a late one, so it was undone.
- **Test:** `ClockTest.countsDowntimeWithARegionThatStoppedFirstWhileAnotherClockIsAhead`, an expected failure.
