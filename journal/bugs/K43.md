# K43: Corruption in the last segment passed as a torn write

An audit found that `--confirm-disk-current` accepted such a log after a reboot, and that unread data was never checked.

**Cause.** Only the marker knew how far the log had been synced.

**Fix.** [The bounds file](N1.md) gets the synced position before each acknowledgement, and is synced every second. A running server verifies one
segment every 30 s, and [repairs](N5.md) it.

**Test.** `LogDamageTest.ignoresConfirmationAfterRebootsWithCorruptLastRecord` and `ignoresConfirmationAfterRebootWithoutLastSegment` failed before
the fix. `repairsUnreadableSegmentThatNoShardReads` covers the verification.

**Cost.** At most 32 MiB of reads every 30 s.

After a power loss the bounds can lag by a second. In that range, a record of full length that fails its checksum disables the option until the next
reboot, and the server asks both peers. `ignoresConfirmationWithCorruptRecordAfterLastSyncOfBounds` failed before that change. The cost is that a write
whose sectors reached the disk out of order disables it too. It does not count as a loss, so a power loss of all servers needs no operator.

Damage that shortens that range, or raises a record's length beyond the end of the file, leaves the same bytes as a torn write that was never
acknowledged. Only a second sync for each write could tell them apart, which would double the disk's share of every commit and election.
`LogDamageTest.ignoresConfirmationWithTruncatedRecordAfterLastSyncOfBounds` is expected to fail. RocksDB files are checked only by reads and compactions.
