# K45: a reply that crossed the history limit lost its body

- **Found by:** the review of the documents' history.
- **Symptom:** code that read the body was suspended for good, and a plan went on sending effects that it could not reverse.
- **Cause:** the limit that admits steps also applied to their replies.
- **Fix:** replies are saved up to 80 MiB of history, and no further step is admitted above 64 MiB. A plan that reads no reply omits them as before.
- **Test:** `CompensationReserveTest.savesReplyThatCrossesTheHistoryLimitAndThenSendsOnlyCompensations`.
- **Cost:** such a task is suspended at the limit instead of continuing without bodies. Parallel replies beyond 80 MiB, and any reply over 2 MiB, still lose their bodies.
