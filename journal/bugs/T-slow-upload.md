# T-slow-upload: a slow upload failed with three server URLs and succeeded with one

- **Found by** the client tester.
- **Symptom.** With an input of 1.9 MB and an uplink of 150 KB/s, `startTask` threw `UNAVAILABLE` after 31 s. With one URL the start was saved in 15 to 17 s. Nothing was lost.
- **Cause.** Only the bytes of a reply deferred the failover. After 2.5 s and 5 s the client started further uploads, which shared the uplink, so each reached the attempt's timeout of 20 s.
- **Fix.** While a request with a body over 64 KiB is unanswered, the client reads that server's `/readyz` on another connection, 1 s into each 2.5 s. A 200 defers the failover
  as a reply's bytes do. A frozen, cut-off or unready server is left after 2.5 s as before, and so is one whose reply the uplink delays by over 1.5 s.
- **Test.** `BatonClientTest.doesNotFailOverWhileARequestBodyIsBeingRead` failed first. `failsOverWithALargeBodyFromSilentAndUnreadyServers` covers the other side. The rule is now in [`FailoverRequest`](../client-hedging.md#large-uploads-and-retry-after).
- **Cost.** One small request every 2.5 s. If only the connection of a large request is lost in silence, the failover takes 20 s.
- **Rejected, by reasoning alone.** Counting the request's bytes as progress. The client sees only what its own socket buffer accepts, which can be the whole body at once, and a frozen server's kernel accepts bytes too.
  A delay that grows with the body would slow the failover of every large request from a frozen server.
