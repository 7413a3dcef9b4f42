# N9: a UUID in a compensation function repeated, or suspended the task

- **Found by** the SDK tester.
- **Symptom.** After a worker kill two refunds had the same generated ID. With one such function, the task was suspended for good.
- **Cause.** The replay returned a recorded compensation without calling its function. The steps of that function stayed
  unmatched, or went to the next one.
- **Fix.** Every execution calls each function once, in order. A function whose attempt stands may only replay steps. Generated
  steps carry the effect's name, as in `baton:uuid:seat`, so a corrected function cannot take another one's value.
- **Test.** `CompensationFunctionTest`, `ReplayPropertyTest`.
- **Cost.** None.
