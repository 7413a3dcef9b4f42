# K43: Corruption in the last segment passed as a torn write

An audit found that `--confirm-disk-current` accepted such a log after a reboot, and that unread data was never checked.

**Cause.** Only the marker knew how far the log had been synced.

**Fix.** [The bounds file](N1.md) gets the synced position before each acknowledgement, and is synced every second. A running server verifies one
segment every 30 s, and [repairs](N5.md) it.

**Test.** `LogDamageTest.ignoresConfirmationAfterRebootsWithCorruptLastRecord` and `ignoresConfirmationAfterRebootWithoutLastSegment` failed before
the fix. `repairsUnreadableSegmentThatNoShardReads` covers the verification.

**Cost.** At most 32 MiB of reads every 30 s.

After a power loss, damage to the records of about the last second still looks like a torn write. Closing that needs a second sync for each write.
`LogDamageTest.ignoresConfirmationWithCorruptRecordAfterLastSyncOfBounds` is expected to fail.
RocksDB files are still checked only by reads and compactions.
