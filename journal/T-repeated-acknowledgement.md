# A repeated acknowledgement removed a later conflict

- **Found by:** the cluster tester.
- **Symptom:** an operator acknowledged a `late_acceptance`, a webhook listed `late_success`, and the client's repetition of its request removed that from the listing.
- **Cause:** an acknowledgement removed whichever conflict was listed, and its request ID was ignored.
- **Fix:** from log entry format 5 on, the effect's saved outcome holds the request IDs of its last 16 acknowledgements. A repeated one changes nothing.
- **Tests:** `ConflictOrderTest`, `RepeatedRequestTest.derivesRequestIdFromTheHeader`.
- **Cost:** one more write for each acknowledgement.
- **Not covered:** a request without `Baton-Request-Id` that the client repeats, and a first request that arrives after the success. The request does not name the conflict that the operator has read.
