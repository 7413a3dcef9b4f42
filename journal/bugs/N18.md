# N18: a retry was dropped, or applied twice

- **Found by:** the tester of recorded runs and the API tester.
- **Symptom:** a corrected `type_version` got 202 without effect. After a lost reply, one request sent two compensations.
- **Cause:** apply took any retry of a resumed task for a repetition, and recognized none once the task had stopped again.
- **Fix:** a retry moves a resumed task whose version has no worker, and gets 409 if a worker runs another version. The router gives a request one random ID for all its attempts, and a task remembers the last 16.
- **Test:** `RetryTest`.
- **Cost:** 8 bytes in the task's record for each remembered ID. A client's repetition is a new request unless it has the same `Baton-Request-Id` header.
- **Rejected:** a command that names the expected retry count, because it needs a quorum read first.
