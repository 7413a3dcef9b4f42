# K45: a reply that crossed the history limit lost its body

A JSON reply of up to 16 MiB now [keeps its small values](../large-replies.md).

- **Found by:** the review of the documents' history.
- **Symptom:** code that read the body was suspended for good, and a plan went on sending effects that it could not reverse.
- **Cause:** the limit that admits steps also applied to their replies.
- **Fix:** replies are saved up to 80 MiB of history, and no further step is admitted above 64 MiB. A plan that reads no reply omits them as before.
- **Test:** `CompensationReserveTest.savesReplyThatCrossesTheHistoryLimitAndThenSendsOnlyCompensations`.
- **Cost:** such a task is suspended at the limit instead of continuing without bodies. Parallel replies beyond 80 MiB, and any reply over 2 MiB, still lose their bodies.

## Other causes

- **Fix:** a `deflate` reply is decompressed like a gzip one. `ReplyCompletenessTest.decompressesCompleteDeflateBody` shows it.
- **Recovery:** after a cancellation and a retry, the other effects are compensated. The affected one is compensated by code with the reply type `ProviderReply`, and another retry.
  `OmittedReplyTest` shows that, and needed no change.
- **Open:** a reply's size is unknown until the effect has applied, so any bound on the history must drop some body. `savesEveryReplyOfParallelEffectsAtTheHistoryLimit` is expected to fail.
- **Rejected:** calling the compensation function with `null`, which could send `DELETE /holds/null` and count as a reversal. Reserving 2 MiB for each open call, which would limit a task to 40 parallel calls.
- **Open in the gateway:** `ReplyCompletenessTest.savesBodyOfReplyOverPayloadLimit` and `decompressesBrotliBody` are expected to fail. A larger payload limit only moves the boundary.
  The gateway sends no `Accept-Encoding` unless it is configured. The JDK has no decoder for Brotli or Zstandard, and adding one was not tried.
