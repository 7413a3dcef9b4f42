# N22: Usable replies were discarded, and encoded ones saved

- **Found by:** the gateway tester.
- **Symptom:** A byte order mark or a repeated member lost a status result. A cut-off 429 or 422 stayed unresolved. Bodies with an unlisted compression were saved as they came.
- **Cause:** Replies were parsed a second time with the strict settings for requests. Cut-off replies were not classified. Encodings were checked against a list of known compressions.
- **Fix:** Only a repeated member on the path that is read is refused. A cut-off refusal is classified without its body. Any encoding but gzip and the names of no encoding omits the body.
- **Tests:** `ReplyClassificationTest`, `ConnectionFailureTest`, `ReplyCompletenessTest`.
- **Cost:** One more parse of a status reply that has a result.
- **Open:** If the provider has a status query but stores no declines, and the first query after a cut-off decline fails or exceeds the limit, the attempt stays unknown. Saving the decline instead lost stored bodies
  ([T-truncated-decline](T-truncated-decline.md)). `ReplyCompletenessTest.savesTruncatedDeclineThatIsNotStoredAfterOneFailedStatusQuery` and
  `savesTruncatedDeclineThatIsNotStoredWhileStatusQueriesAreRateLimited` are expected to fail.
- **Rejected:** Repeating the query in the gateway, which would keep the decline only in memory for as long as the queries fail. For reconciliation to finish it, the log must record that the attempt was a decline,
  and the core must then end the step on `not_found`. That was not built.
