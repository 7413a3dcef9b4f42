# K30: a failed result handler dropped the result, and failed history reads were silent

- **Found by:** a reviewer of 866e7f8.
- **Symptom:** read in the code.
- **Cause:** the handler closed its call only on success, and the loader discarded the exception.
- **Fix:** the outbox delivers a result that could not be proposed. A failed history read is logged at most once a second for each shard. A failed read of a request releases its reservation and reports the attempt as not sent.
- **Test:** `CallDispatchTest.forwardsResultWhoseHandlerThrows`, `releasesReservationIfTheRequestCannotBeRead`, and `HistoryLoadTest`.
- **Cost:** none.
