# T-mixed-workers: a rolling worker upgrade suspended tasks with a set of strings

- **Found by** the connector tester.
- **Symptom.** A task that moved from a new worker to one with the previous SDK and back had a replay mismatch, and could not be
  compensated.
- **Cause.** The fix of [N10](N10.md) gave every set the order of its JSON. The previous SDK ignores the history's mark and uses
  the hash order.
- **Fix.** `OrderedCollectionsModule` keeps the hash order where it is the same in every JVM: for strings, numbers, UUIDs, URIs,
  `java.time` values, and lists, sets and records of these.
- **Test.** `ValueMappingTest.strictMappingReplaysASetThatTheLenientOneSent`.
- **Cost.** Such a set does not have the order of its JSON.

## Sets of other elements

The two SDKs still order enums and classes with their own `hashCode` differently.

- **Fix.** After a mismatch, a new worker replays with the [recorded order](N10.md#tasks-that-the-previous-sdk-began), and then with the hash order.
  The latter also covers steps that were derived from a set of classes with their own `hashCode`.
- **Test.** `ValueMappingTest.strictMappingReplaysASetOfObjectsThatTheLenientOneSent`, `SetOrderTest`.
- **Limits.** An old worker can still suspend such a task; a retry on a new worker resumes it. Steps that an old worker derived from a set of enums
  are the open part of N10. A missing primitive that an old worker read as 0 suspends the task on a new one, with a reason that names the property.
