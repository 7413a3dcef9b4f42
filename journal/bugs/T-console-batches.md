# The console hid the saved batches of a bulk resolution

- **Found by:** the tester of the operator's tools.
- **Symptom:** after the quorum was lost between two batches, the dialog showed only `NO_QUORUM`, although 500 outcomes were final.
- **Cause:** a failed request discarded the count and the refusals of the earlier batches.
- **Fix:** the error names both.
- **Test:** `ConsoleTest.reportsEarlierBatchesOfAResolutionThatFails`.
- **Cost:** none.
