# N11: `awaitAny` selected a step that did not come first

- **Found by** the SDK tester and the client tester.
- **Symptom.** A sleep won although the history completed the signal wait first, in 12 and 17 of 60 races. Of two queued signals,
  the one whose wait was started first won.
- **Cause.** The worker ranked results by their arrival. A sleep or an effect is shown to it when it is proposed, but a signal
  only once it is committed. Apply handed out queued signals in the order of the waits.
- **Fix.** `awaitAny` waits until the known results are committed, and ranks them by their commits. From log entry format 4, apply
  opens all waits of an update and then delivers the queued signals in the order of their arrival.
- **Test.** `ExecutionTest.awaitAnySelectsTheStepThatCommitsFirst`, `StepTest.awaitAnySelectsTheSignalThatWasQueuedFirst`.
- **Cost.** One commit latency for each `awaitAny` that a sleep or a call wins.
