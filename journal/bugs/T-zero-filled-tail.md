# A zero-filled end of the log disabled `--confirm-disk-current`

- **Found by:** a review of the fix of [K43](K43.md).
- **Symptom:** after a power loss during another region's outage, the option was ignored although no acknowledged record was damaged, so the shards stayed down.
- **Cause:** a file system can save a file's new size before its data. The zeros counted as a record of full length that fails its checksum.
- **Fix:** the scan ignores zeros from the end of the last valid record, or from a sector boundary, to the end of the file. Zeros within the bounds or the marker's range remain a loss.
- **Test:** `LogDamageTest.acceptsConfirmationWithZeroFilledTornWrite`.
- **Cost:** a disk that zeroes the last second of synced records at a power loss passes, as one that truncates them already did. The bytes are the same as those of a torn write.
