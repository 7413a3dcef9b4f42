# K9: Incomplete replies were successes

- **Found by:** an earlier review.
- **Symptom:** A close-delimited 200 that was cut short, a 200 with a gRPC error in its trailers, and an empty 200 under a `json` decline rule all succeeded.
- **Cause:** A close counted as the end of the body, trailers were skipped, and an empty body counted as readable JSON.
- **Fix:** A close-delimited body must prove its end by its own syntax or by TLS's closure alert. A cut-off success is always unknown. `grpc-status` is read. An empty body is unreadable for `json`, except with 204 and 205.
- **Tests:** `ConnectionFailureTest`, `ReplyCompletenessTest`, `ReplyClassificationTest`.
- **Cost:** Without deduplication or a status query, a cut-off 200 needs an operator.
