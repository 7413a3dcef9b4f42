# N41: conflicts bypassed the history limit

- **Found by:** the design review.
- **Symptom:** 140 conflicts of 2 MB made a history that no worker could load.
- **Cause:** a conflict's body and a reply's content type were not checked against the limit.
- **Fix:** both count, and are omitted beyond it.
- **Test:** `CompensationReserveTest.omitsBodyOfAConflictAtTheHistoryLimit`.
- **Cost:** an operator sees no body for such a conflict.
