# N10: a task of b04c882 that needs both hash order and JSON order (open)

- **Found by** the SDK tester.
- **Symptom.** A task that began on b04c882 is suspended for good if it derives one request from a `HashMap` with 7,300 colliding record keys,
  and another from a set of enums.
- **Cause.** b04c882 gave the map its hash order and the set the order of its JSON. `ReplayedSetOrder` tries JSON order for both, and then hash order for both.
- **Not fixed.** No fix was attempted. It needs a third replay order, in which `SetOrder` distinguishes collections with stable hash codes from the others.
- **Test.** `SetOrderTest.replaysStepsThatFollowHashOrderAndJsonOrder`, an expected failure, models the mixed orders with two small sets.
