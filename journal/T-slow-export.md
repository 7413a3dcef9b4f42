# `task export` fails on a slow link (open)

**Found by** the client and gateway tester.

**How it showed.** The export of a history of 40 MB exited with 6 despite a `--retry-timeout` of 70 s: at 1.6 MB/s with three server URLs, and at 0.8
MB/s with one too.

**Cause.** After 20 s `FailoverHttpClient` starts a competing download although the first is progressing. A server closes a reply after 30 s, and each
attempt starts at byte 0.

**Fix.** None was tried. A longer deferral would only raise the limit from 20 to 30 s, because the second limit protects the server from slow readers.
An export in pages would be a new interface.

**Test.** `BatonClientTest.doesNotFailOverWhileAReplyBodyIsArrivingWithinTheRetryTimeout` is expected to fail. It shows the first cause.
