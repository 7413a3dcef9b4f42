# The listing of lost shards threw an exception while a shard began or ceased to wait

- **Found by:** 32 concurrent runs of the tests.
- **Symptom:** `Journal.listLostShards` threw `ArrayIndexOutOfBoundsException` in `RejoinTest.takesNoFloorFromDiskThatPredatesAcceptedLoss`.
  `accept-data-loss` calls it too, and that server's replicas then accepted nothing.
- **Cause:** it sorted a stream over a `Maps.filterValues` view. The stream evaluated the filter once for its size and again for its elements, while the replica's thread changed the result.
- **Fix:** the stream filters the entries itself, so each replica is read once.
- **Test:** `RejoinTest.listsShardsWhoseConditionChangesDuringTheListing` failed with the same exception before the fix.
- **Cost:** none.
- **Elsewhere:** the other filtered views, in tests too, are over state that is immutable or confined to one thread.
  The exception is `HttpEffectGateway.findProviders`, whose `Set.copyOf` iterates once and uses the size only as a capacity.
