# A provider that is slow for most servers moves their shards

**Seen** in runs 7 and 9 of [the growth runs](../growth.md). In run 9 the machine of four providers stalled twice, for a few seconds. Each time about 25 of 36 servers limited themselves to no shards,
for a round trip of 520 to 930 ms to one of those providers. The run had 1,084 handovers, against 252 in a run without that.

**Cause.** `Bottleneck.findSlowPath` took one peer with less than half the round trip as proof that the provider is not slow for everybody. With 24 peers in other regions and noisy round trips, there always is one.

**Fix.** The proof is now a whole region: its slowest server must have less than half the round trip. With one server in each region the rule is unchanged.
A region's median was rejected by reasoning: if 40% of all servers measure the delay, every median is short and those 40% still move.

**Cost.** If one server in each of the three regions has a slow path of its own to the same provider, none hands over. If only a few servers measure a shared delay, a region can be without one, and those few still hand over.

**Test.** `SlowServerSimulationTest.movesNothingForSlowProviderThatSomeServersOfEveryRegionMeasure` had 810 and 918 handovers before, with 30 and 70% of 36 servers, and has none.
