# N40: A drain ignored a removed provider's calls

- **Found by:** the tester of the server leads.
- **Symptom:** The server exited during an open call, which became unresolved.
- **Cause:** Only configured providers were counted.
- **Fix:** Removed providers count until their calls have ended.
- **Tests:** `CallDeliveryTest.countsOpenCallOfRemovedProvider`.
- **Cost:** None.
