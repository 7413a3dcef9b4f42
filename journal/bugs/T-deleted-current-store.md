# A rejoining replica deleted the only current store

- **Found by:** the restore tester, by reading the code. Two runs with real servers did not show it.
- **Symptom:** one replica lagged, one was a witness, and the third returned with a store that was ahead of its log. It deleted that store, so no replica had a current state.
  This needs an earlier reboot of all servers, or an accepted loss.
- **Cause:** `ReplicaRecovery.discardUnverifiableStore` relied on any joined peer with a complete history, even one that could not catch up from the witness's log.
- **Fix:** that peer's log must reach the local store, or the snapshot of every joined peer. In the first case the store adds nothing, and in the second the peer can copy the entries that it lacks.
- **Test:** `NewerStoreTest.retainsOnlyCurrentStoreWhileOnePeerLagsAndTheOtherIsWitness` failed before the fix.
- **Cost:** in this situation a restored store with writes that were given up is retained too, as it is if no peer has a complete copy ([T-returned-disk](T-returned-disk.md)).
- **Rejected:** comparing the peer's `state_index` with the store. That index advances only with a snapshot, so a current peer would often fail the comparison, and lost writes would be retained.
- **Not covered:** if the returning log also ends before the witness's first entry, no peer can extend it. The store is retained, but the shard does not recover (K42).
