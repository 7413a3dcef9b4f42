# T-compensation-state: a correction behind `getVersion` changed the next refund's amount

- **Found by** the client tester.
- **Symptom.** Two refunds shared a function that deducts a fee once. After a correction and a retry, the second deducted it again.
- **Cause.** The replay of the finished function was aborted at its unrecorded `getVersion`, so its change to the shared state was lost.
- **Fix.** `getVersion` returns 0 to a finished function whose request precedes the version step, in every later replay too.
- **Test.** `CompensationFunctionTest.finishedCompensationKeepsTheVersionWithWhichItWasSent`.
- **Cost.** None.
- **Limits.** Any other new step in a finished function still ends its replay, so it belongs behind `getVersion`.
