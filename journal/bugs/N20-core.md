# N20: a late success was dropped if it was cut off or its task had expired

- **Found by:** the tester of client leads.
- **Symptom:** no conflict was listed for an applied capture.
- **Cause:** a cut-off reply was an unknown attempt, which apply ignored for a completed step. Expiry deleted the saved outcome.
- **Fix:** a late unknown reply with a 2xx status code counts as a success. An external outcome of an attempted effect is kept for `id_retention`, without its payload, and its conflict is listed and acknowledged without the task.
- **Test:** `EffectListingTest.listsUnreadableSuccessAfterNotApplied` and `listsSuccessAfterTheTasksExpiryUntilItIsAcknowledged`.
- **Cost:** one more index seek when an ID expires. An unreadable 200 that was a decline is listed too. A report that is later than `id_retention` is still dropped.
