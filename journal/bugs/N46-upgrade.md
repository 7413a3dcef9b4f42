# N46: `curl --http2` got 408 for a large body

- **Found by:** the API tester.
- **Symptom:** in insecure mode, a body over 1 MiB never arrived.
- **Cause:** curl sends `Upgrade: h2c` together with `Expect: 100-continue`. Vert.x answers 101 without the 100 that must precede it, and curl then sends no body.
- **Fix:** `UpgradeFilter` removes the `Upgrade` header of such a request, which is then served over HTTP/1.1.
- **Rejected:** turning off plaintext HTTP/2, which clients use with prior knowledge. Sending the 100 at once, which would ask for a body before its length is checked.
- **Test:** `ClientLimitsTest.requestsTheBodyBeforeItSwitchesProtocols`.
- **Cost:** the filter names two internal handlers of Vert.x.

**The same without `Expect`.** One run of the reproduction got 408 for a body of 1.1 MB, and six repeats passed. Vert.x answers 101 directly after the head, and curl stops sending when it sees that.
With `--limit-rate 1M` curl sent 65,536 bytes and then waited. A request with a body over 64 KiB now stays on HTTP/1.1 too (`ClientLimitsTest.keepsTheProtocolWhileALargeBodyArrives`). TLS was never affected.
