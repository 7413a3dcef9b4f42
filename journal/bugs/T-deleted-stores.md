# An accepted loss deleted the only state of a shard

**Found by** the storage tester by reading, and the operator tester on real servers.

**How it showed.** After the loss of all three logs, `accept-data-loss` deleted three intact stores, and the shard restarted empty. With one cut log,
one empty disk and a lagging third server, it deleted the only store that the longest log could continue, and the shard never recovered.

**Cause.** A store that was ahead of its own log counted as holding lost writes, whether or not any other state existed.

**Fix.** A store holds only committed entries. Voters that have lost records report the position of such a store, and none of them joins while one is
ahead of every log. After the acceptance, the newest store becomes the snapshot of its voter, with the voters that the membership assigns. The other
stores are retained. A store is deleted only after the query rounds, and only if the remaining entries are not known to include it.

**Rejected.** Converting the store at every start with a lost log. The store does not record its voters, so the loss of one log would then depend on
the membership file.

**Test.** `RejoinTest.continuesFromNewestStoreOnceLossOfLogsIsAccepted` failed before the fix.
`deletesStoreFromBeforeAcceptedLossThatReturnsWithoutItsLog` covers the deletion.

**Cost.** One optional field in position answers. A voter waits until a lost peer that does not send it has joined.
