# A server takes its shards back while its provider path is slow (open)

**Seen** in one of four runs of `slow/slow-provider-path`. The server handed over its shards, asked for them again 3 s later, and lost them once the providers were unreachable. That caused a stall of 3 s.

**Cause,** by the code; the run logged no round trips. `RoundTripMeter` reports the time of a retransmission only until the first acknowledgement. The kernel's smoothed value then has an eighth of the new round trip, which is below 500 ms.
With few calls no further sample follows, nothing probes the provider, and the limit rises after 2 s.

**Not fixed.** The limit should rise only after a new connection has measured a short round trip.

**Test.** `RoundTripMeterTest.staysLongAfterFirstAcknowledgementOnSlowPath` is expected to fail.
