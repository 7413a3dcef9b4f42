# A zero-filled end of RocksDB's MANIFEST deleted the store

- **Found by:** the operator tester.
- **Symptom:** after a power loss during a flush, the store failed to open with `checksum mismatch`, and was deleted. If all three replicas were hit, the shard was lost.
- **Cause:** a file system can save a file's new size before its data. [The log tolerates that](T-zero-filled-tail.md), but RocksDB drops only a last record that is cut off.
- **Fix:** if a store fails to open as corrupt, the trailing sectors of zeros are removed from its MANIFEST, and it is opened once more.
  Only zeros are removed, and only from a store that would be deleted. The result is the file that a torn write leaves on other file systems.
- **Test:** two cases of `RocksStateStoreTest.dropsManifestAppendThatEndsInZeroSectors` failed before the fix. `reportsChangedManifestByteAsCorruption` shows that other damage is still reported.
- **Cost:** a disk that zeroes synced records yields an older store, as one that truncates them already did. A store that is behind its snapshot is copied again.
- **Rejected:** truncating before every open, because a valid record can end in zeros.
- **Since then:** [T-partial-flush](T-partial-flush.md) checks the records before every open, which also covers an append whose later sector reached the disk without an earlier one.
