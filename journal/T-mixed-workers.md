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
- **Limits.** The two SDKs still order other elements differently, such as enums or classes with their own `hashCode`.
  `ValueMappingTest.strictMappingReplaysASetOfObjectsThatTheLenientOneSent` is expected to fail.
