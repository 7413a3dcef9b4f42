# N10: a set of enums suspended a task at a worker restart

In new tasks, sets and maps have [the order of their JSON](../value-mapping.md). The open cases concern only older tasks.

- **Found by** the SDK tester.
- **Symptom.** An input with a `Set` of enums, passed on as a body, gave a replay mismatch in the next JVM.
- **Cause.** Jackson created a `HashSet`, and an enum's hash code differs between JVMs.
- **Fix.** `JsonCodec.TYPED_VALUE` maps `Set`, `HashSet` and `HashMap` to their linked forms. That also changes the order of a set
  of strings, on which recorded requests depend. So the first step of a task records the mapping, and a history without that mark
  keeps the previous one.
- **Test.** `ValueMappingTest.setsAndMapsOfEnumsKeepTheOrderOfTheirJson` and `historyWithoutTheStrictMappingReplaysWithTheLenientOne`.
- **Cost.** Two bytes for each task. Sets of strings later returned to their hash order: see [T-mixed-workers](T-mixed-workers.md).

## Tasks that the previous SDK began

- **Fix.** After a mismatch in a task that has mapped such a set, the worker replays it again with `ReplayedSetOrder`. Each set then takes the order
  of the recorded JSON array with the same elements. The requests must still match exactly.
- **Rejected.** Comparing arrays without their order. Code that pairs a reply's elements with the set's would get wrong values instead of a suspension.
- **Test.** `SetOrderTest`, `ValueMappingTest.replaysEnumSetOfHistoryWithoutTheStrictMapping`, and `ReleasedHistoryTest`. That replays 40 random programs which
  866e7f8 ran, including 11 that it suspended itself at a set.
- **Cost.** One more load for each request that shows a new order, at each replay of such a task. One more before a true mismatch suspends a task with such a set.
- **Open.** Code that derives other values from the order of a set of enums, such as one step for each element:
  `SetOrderTest.replaysStepsThatFollowTheHashOrderOfAnotherJvm` is expected to fail. That order came from identity hash codes which no history holds.
  The code may have applied any function to it, so the only general method is one replay for each of the n! orders.
