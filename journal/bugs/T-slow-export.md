# `task export` fails on a slow link

**Found by** the client and gateway tester.

**How it showed.** The export of a history of 40 MB exited with 6 despite a `--retry-timeout` of 70 s: at 1.6 MB/s with three server URLs, and at 0.8
MB/s with one too.

**Cause.** After 20 s the client starts a competing download although the first is progressing. A server closes a reply after 30 s, and each
attempt starts at byte 0.

**Fix.** An export is now [written in pages](../history-memory.md) of about 1 MiB, and the 30 s apply to each page. A download that
progresses defers the failover until the retry timeout.

**Test.** `BatonClientTest.doesNotFailOverWhileAReplyBodyIsArrivingWithinTheRetryTimeout` failed before.
