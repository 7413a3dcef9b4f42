# T-archive-on-slow-link: a replaced server began its copy again and again on a very slow link

- **Found by** one independent fault test, with links of 200 KB/s that buffer 4 MiB. All three shards logged `No peer supplies the archive` although both peers were up. No reply was wrong.
- **Cause.** Responses had fixed sizes: 16 chunks of 512 KiB for each checkpoint, and 2 MiB for archives and histories. They filled the link's queue, so they timed out themselves, and so did the probes
  that keep an archive's views open. A retry added the same bytes to the queue again. Ten failed chunks or 30 s without an answer discarded the copy.
- **Fix.** `CopyWindow` limits the bytes in flight from each peer to what arrives within 500 ms, starting from 32 KiB, and each request names its size. A probe's answer counts for 30 s,
  and a lookup's timeout doubles with each retry.
- **Rejected.** Longer timeouts alone: the queue also delays heartbeats, and the transport closes a connection after 1.5 s of silence. A target above the lowest measured round trip, as in LEDBAT:
  the lowest value goes stale when a link's delay rises.
- **Tests.** `InterruptedCopyTest.copiesCheckpointAndHistoriesOnceOverSlowLink`, and `continuesArchiveOverSlowLink` and `completesArchiveWhileProbesAndLookupsAreAnsweredLate` of `PartialArchiveReturnTest`.
  All three timed out before the fix. The second then waited for the whole archive, which took 53 s at its rate, and now waits for 3 MiB of it. `CopyWindowTest` runs the window against a simulated queue.
  The fixture of `PartialArchiveReturnTest` used to allow two bulk requests, and now allows those before the load, because their size varies.
- **Scenario.** `aged-slow-link`, one run each. Before: no shard was restored in 115 s, and the cluster stopped when another region failed. After: each checkpoint was downloaded once, all shards
  were restored after 115 s, and the run passed with a takeover of 15 s. Connections still closed about 30 times, which was not investigated.
- **Limits.** A single record must still arrive within 30 s. With a round trip above 500 ms, a copy proceeds at 32 KiB for each. The original test's link, with its 4 MiB buffer, was modelled only in the unit tests.
