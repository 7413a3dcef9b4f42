# T-map-order: a large HashMap had another order on each worker

- **Found by** the SDK tester.
- **Symptom.** A task that sent the values of a `HashMap` with 7,300 record keys was suspended after a worker restart.
- **Cause.** A bin that has become a tree orders equal hash codes by identity. Only sets were checked for that.
- **Fix.** `SetOrderModule` applies the same check to a map's keys. Such a map keeps the order of its JSON, and every other keeps its hash order.
  After a mismatch the replay tries the hash order, as for sets.
- **Test.** `SetOrderTest.hashMapOfCollidingKeysKeepsTheOrderOfItsJson`, `hashMapWithoutCollisionsKeepsItsHashOrder`.
- **Cost.** One copy of each declared `HashMap` whose keys are neither strings nor boxed primitives.
- **Limits.** Tasks that began on 866e7f8, and maps whose values have `@JsonIdentityInfo`, keep the hash order.
