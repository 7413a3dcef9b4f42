# An expired task's conflict showed a later task's step

- **Found by:** the upgrade tester.
- **Symptom:** after the ID was used again, the effect's document had the new task's step.
- **Cause:** the document was read by task ID alone.
- **Fix:** the instance is compared, and the read gets 404. The conflict stays listed and can be acknowledged.
- **Test:** `RepeatedRequestTest.showsNoStepOfALaterTaskWithTheIdOfAnEffectsTask`.
- **Cost:** such a conflict has only its listing entry. `RepeatedRequestTest.showsConflictOfAnExpiredTask` is expected to fail.
