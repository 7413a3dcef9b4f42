# K49: a slow link expired a worker's lease repeatedly

- **Found by** the promise auditor.
- **Symptom.** With large payloads on a link under 10 MB/s, a worker lost its session, loaded the same tasks and lost it again.
- **Cause.** Only the echo of a ping renewed the lease, and both queue behind payloads.
- **Fix.** Every WebSocket frame renews it. The worker sends its messages in fragments of 64 KiB, and a heartbeat whenever it has
  received bytes but has nothing to send.
- **Test.** `WorkerEndpointTest.keepsSessionWhileASlowTransferDelaysItsPongs`,
  `BatonWorkerTest.reportsProgressWhileAMessageIsStillArriving`. The fix was not run on a throttled link.
- **Cost.** If only the direction to a worker is cut, its last updates can delay the takeover, at most until its own idle timeout
  of 3 s.
