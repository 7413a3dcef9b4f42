# A provider that is slow for most servers moves their shards

**Seen** in runs 7 and 9 of [the growth runs](../growth.md). In run 9 the machine of four providers stalled twice, for a few seconds. Each time about 25 of 36 servers limited themselves to no shards,
for a round trip of 520 to 930 ms to one of those providers. The run had 1,084 handovers, against 252 in a run without that.

**Cause,** by the code. `Bottleneck.findSlowPath` takes one peer with less than half the round trip as proof that the provider is not slow for everybody. With 24 peers in other regions and noisy round trips, there always is one.

**Not fixed, and it has no test.** Comparing with the median of each other region should keep the rule's behaviour on three servers, where a region has one.
