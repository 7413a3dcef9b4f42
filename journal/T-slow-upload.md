# T-slow-upload: a slow upload fails with three server URLs and succeeds with one (open)

- **Found by** the client tester.
- **Symptom.** With an input of 1.9 MB and an uplink of 150 KB/s, `startTask` threw `UNAVAILABLE` after 31 s. With one URL the start was saved in 15 to 17 s. Nothing is lost.
- **Cause.** Only the bytes of a reply defer the failover. After 2.5 s and 5 s the client starts further uploads, which share the uplink, so each reaches the attempt's timeout of 20 s.
- **Rejected, by reasoning alone.** Counting the request's bytes as progress. The client sees only what its own socket buffer accepts, which can be the whole body at once, and a frozen server's kernel accepts bytes too.
  A delay that grows with the body would slow the failover of every large request from a frozen server.
- **Test.** `BatonClientTest.doesNotFailOverWhileARequestBodyIsBeingRead` is expected to fail.
