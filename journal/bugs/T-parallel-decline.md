# A `parallel` stage did not wait for all its steps

- **Found by** the tester who checked recorded requests.
- **Symptom.** In `parallel: [capture, message]` a declined capture dropped the waiting message. In the other order it was
  delivered.
- **Cause.** `PlanRun` threw at the first failed member, without waiting for the later ones.
- **Fix.** It keeps the first failure and throws it at the end of the stage, as `awaitAll` does.
- **Test.** `PlanTaskTest.parallelStageWaitsForAllItsStepsAfterADecline`.
- **Cost.** A failing stage also waits for its sleeps and signals.
