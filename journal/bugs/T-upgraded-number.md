# T-upgraded-number: a worker upgrade suspended a task with an exponent in its input

- **Found by** the client tester.
- **Symptom.** The previous SDK sent `1.2345678E7` in a polymorphic value as `12345678`. The new one keeps the notation, which was a replay mismatch.
- **Cause.** The comparison of bodies took an integer and an equal decimal for different values.
- **Fix.** `StepComparison` compares numbers by value.
- **Test.** `ValueMappingTest.replaysANumberThatWasRecordedInAnotherNotation`.
- **Cost.** Code that changes a recorded `1` to `1.0` is no mismatch.
