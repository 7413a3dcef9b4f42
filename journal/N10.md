# N10: a set of enums suspended a task at a worker restart

- **Found by** the SDK tester.
- **Symptom.** An input with a `Set` of enums, passed on as a body, gave a replay mismatch in the next JVM.
- **Cause.** Jackson created a `HashSet`, and an enum's hash code differs between JVMs.
- **Fix.** `JsonCodec.TYPED_VALUE` maps `Set`, `HashSet` and `HashMap` to their linked forms. That also changes the order of a set
  of strings, on which recorded requests depend. So the first step of a task records the mapping, and a history without that mark
  keeps the previous one.
- **Test.** `ValueMappingTest.setsAndMapsOfEnumsKeepTheOrderOfTheirJson` and `historyWithoutTheStrictMappingReplaysWithTheLenientOne`.
- **Cost.** Two bytes for each task. Sets of strings later returned to their hash order: see [T-mixed-workers](T-mixed-workers.md).
- **Limits.** A task whose first step was recorded by the previous SDK still has the bug. `ValueMappingTest.replaysEnumSetOfHistoryWithoutTheStrictMapping` is expected to fail.
