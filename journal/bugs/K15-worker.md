# K15: a cancelled task completed with a dropped effect

- **Found by** the promise auditor.
- **Symptom.** A cancellation during a capture, followed by a step that is not awaited, gave `completed` without a refund.
- **Cause.** The code sees a cancellation only in a step that it awaits.
- **Fix.** Apply saves `compensating` instead of `completed`. The replay then compensates although the code returns, and reports
  `cancelled` because the cancellation preceded that state.
- **Test.** `CancellationTest.cancelsAPlanWhoseLastStepIsNotAwaited` and its neighbors.
- **Cost.** One replay.
