# N47: the code timeout covered a whole replay

- **Found by** the SDK tester.
- **Symptom.** Code that ran for 1 s before each of 8 effects was suspended on replay at a timeout of 4 s, and could not be
  compensated.
- **Cause.** The watchdog's count restarted only after a wait, and a replay does not wait.
- **Fix.** It restarts at each step, whether recorded or new. The step limit bounds a loop that never waits.
- **Test.** `ExecutionTest.codeTimeoutRestartsAtEachReplayedStep`.
- **Cost.** None.
