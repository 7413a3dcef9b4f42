# A missing reference ended a `parallel` stage early

- **Found by:** the tester of recorded runs.
- **Symptom:** a member that waited for its resend was dropped when a later member's reference was missing.
- **Cause:** the fix of [T-parallel-decline](T-parallel-decline.md) covered failed results, but not a request that cannot be built.
- **Fix:** that failure is also kept until the started members have completed. Later members are not started, as before, so that saved histories replay.
- **Test:** `PlanTaskTest.parallelStageWaitsForItsStartedStepsAfterAMissingReference`.
- **Cost:** the stage fails later.
