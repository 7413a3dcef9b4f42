# N37: A failed thread creation ended all calls to a provider

- **Found by:** the tester of the server leads.
- **Symptom:** After 2 s at a thread limit, calls stayed queued until a restart.
- **Cause:** The `Error` from starting a resolver thread left the dispatch flag set.
- **Fix:** Any failure to start a lookup is a failed connection attempt, which is probed again. The gateway's own threads start with it.
- **Tests:** `AddressSelectionTest.sendsAgainAfterResolverThreadCouldNotBeCreated`.
- **Cost:** None.
