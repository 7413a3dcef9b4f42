# K26: waiting calls of a large plan filled the heap

- **Found by:** the stress tester.
- **Symptom:** 1,800 parallel effects of a 2 MB plan filled a 1 GiB heap after a provider was resumed.
- **Cause:** each call read the plan's input again, and its body retained that whole copy.
- **Fix:** the body is copied out of the input, and consecutive calls of one task share one read.
- **Test:** `CallDispatchTest.copiesBodyOfAWaitingCallOutOfTheInput`.
- **Cost:** a leader retains the last input that it has read, up to 2 MiB for each shard.
