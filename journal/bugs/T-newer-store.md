# A restored store that was ahead of every log skipped new entries

- **Found by:** the operator tester.
- **Symptom:** running servers were copied file by file, the log before the stores, and the copies were restored. One replica then answered 404 for acknowledged starts,
  and 200 for tasks that its peers did not know.
- **Cause:** the rejoin protocol compared a store with the logs only if its own log had lost records. A store skips the entries up to its applied index, which the new leader used again.
- **Fix:** a store that is ahead of every log becomes its voter's snapshot before any voter joins. It holds only committed entries, so that needs no operator.
  A replica answers a rejoining peer only once it has opened its store. A store that is still ahead of the log at the end of a rejoin is deleted.
- **Test:** all three cases of `NewerStoreTest` failed before the fix.
- **Cost:** after a reboot, a peer's answer waits until its store is open.
- **Rejected:** always deleting the store. If all three were copied at once, no state would remain for the released entries.
- **Not covered:** a start with `--confirm-disk-current`, which skips the queries, and must not be used for a restored copy.
