# T-colliding-set: a large set of records had another order after a restart

- **Found by** the client tester.
- **Symptom.** A set of 7,300 room nights, sent as a body, gave a replay mismatch on the next worker.
- **Cause.** [T-mixed-workers](T-mixed-workers.md) kept the hash order for stable hash codes. But `HashMap` turns a bin of more than eight elements into a tree,
  and there orders equal hash codes by identity.
- **Fix.** `SetOrderModule` reads the set in the order of its JSON, and restores the hash order unless it has equal hash codes and such a bin.
  Tasks in flight replay by their [recorded order](N10.md).
- **Test.** `SetOrderTest.setOfCollidingRecordsKeepsTheOrderOfItsJson`.
- **Cost.** Sets of anything but strings and boxed primitives are built twice.
