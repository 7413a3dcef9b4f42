# An expired task's conflict showed a later task's step

- **Found by:** the upgrade tester.
- **Symptom:** after the ID was used again, the effect's document had the new task's step.
- **Cause:** the document was read by task ID alone.
- **First fix:** the instance is compared, so no step of a later task is shown. That left the listed conflict with a 404.
- **Fix:** its document is written from the conflict's record, with the step's name, provider, saved outcome and reason, and no events.
  The server that receives its acknowledgement logs the name and the reason, as for a provider's pause.
- **Rejected:** storing the acknowledgement. The effect has no document afterward, and the record would need a new apply rule and its own expiry.
- **Tests:** `RepeatedRequestTest.showsNoStepOfALaterTaskWithTheIdOfAnEffectsTask` and `showsConflictOfAnExpiredTask`. No test reads the log line.
- **Cost:** none.
