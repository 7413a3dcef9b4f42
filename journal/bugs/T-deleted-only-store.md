# A restore deleted the only store that covered the longest log

- **Found by:** the storage tester, with random restores.
- **Symptom:** the shard had no leader. The replica with the longest log was a witness, and its peers logged `The replica has neither a state nor the requested entries`.
- **Cause:** [a store ahead of every log](T-newer-store.md) became the snapshot only if its log was intact, or after an accepted loss. A copy that is restored beside
  a newer marker reports lost records, and one such voter needs no acceptance. Its log became the floor, and its store was deleted for being ahead of that log.
- **Fix:** the store of the only voter with lost records counts too, if that voter's log is longer than every other. That log would be the floor anyway.
  Its peers wait for the position of that store, so all three select the same one.
- **Test:** `NewerStoreTest.continuesFromStoreOfLongestLogWhoseMarkerShowsLostRecords` fails without the fix.
- **Cost:** that wait.
- **Rejected:** counting every store of a voter with lost records. Beside a short log, it may hold writes that were given up, and would replace newer ones.
