# Timers omitted an outage if the servers stopped one after another

- **Found by:** the tester of recorded runs.
- **Symptom:** a1 stopped 10 s before b1 and c1, and started with b1 a minute later. Every timer was late by the outage, so tasks captured after their timeout.
- **Cause:** entries record only the wall clocks that answer. Of the two regions that returned one had a record, and one clock alone never counts.
- **Fix:** a region without a record is compared with the later of the two recorded clocks, and the lower of the two estimates counts.
  One wrong clock, recorded or not, still cannot make a timer early.
- **Rejected:** keeping a silent region's record. It holds only for the term that sampled it, because log time loses an unknown amount at each change of leader.
- **Test:** `ClockTest.countsDowntimeWithARegionThatStoppedFirstWhateverItsClockGained` and `ignoresCorrectedClockBesideARegionThatStoppedFirst`.

## With one clock ahead

- **Found by:** the cluster tester.
- **Symptom:** with c1's clock constantly 5 minutes ahead, the same sequence still omitted the outage.
- **Cause:** a1's clock was compared with c1's record as if the two clocks agreed.
- **Failed attempt:** 4e8797c kept a silent region's record, and added the larger change of the other two offsets at the start of a term. Those offsets include the latency of
  their requests, so the change could be negative. The server tester then ended sleeps 4 s early with one wrong clock and a slow link. An early timer is worse than a late one, so it was undone.
- **Fix:** entries also carry bounds of the three clocks at the last sampling that all answered, and each leader passes them on. Their differences do not depend on log time, so they outlast a term.
  An upper bound of the stopped region's offset is another region's offset plus its greatest lead over that region. The higher of the two such bounds is used.
- **Why one wrong clock cannot make a timer early:** if it is the stopped region's, the other region's estimate is true, and the lower estimate counts. Otherwise one of the two bounds
  comes from two correct clocks. Latency only widens the bounds, which makes timers later. Apply stores the field without reading it, as an earlier release does, so no format changes.
- **Tests:** `ShardClockPropertyTest` (random terms with wrong clocks, slow links and stopped regions), `ClockTest.countsDowntimeWithARegionThatStoppedFirstWhileAnotherClockIsAhead`.
  The former also showed that a term could gain 1 ms, because the leader's own sample ignored its truncation. That is fixed too.
- **Cost:** about 70 bytes a second in each shard's log, and up to two more round trips of delay after a staggered stop. Constant errors no longer matter, but a clock that moved forward while
  its region was down now counts as a jump even if that corrected it. With a second forward jump during the outage, timers are early by the smaller one.

## With a jump after the first stop (open)

- **Symptom:** if c1's clock jumps ahead after a1 has stopped, the outage is omitted up to the size of the jump.
- **Why it is not fixed:** the records look the same if b1's clock has jumped back instead, and is corrected during a short outage. Only a leader's monotonic clock can tell the two apart.
  It does not outlast the term, and over a long one its drift would let one wrong clock end timers early.
- **Test:** `ClockTest.countsDowntimeIfAClockJumpsAheadAfterARegionHasStopped`, an expected failure.
