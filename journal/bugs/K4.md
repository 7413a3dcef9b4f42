# K4: Two lost disks were accepted silently

An audit let two servers commit while the third was down, and erased both. All three became ready, acknowledged starts were 404, and a capture was
repeated.

**Cause.** The rejoin floor covers one lost disk. Nothing told a replica that a peer had lost its log too.

**Fix.** A replica records in its log that it found it empty, damaged or rolled back, until it joins. Two such voters wait, unless the shard has never
had an election and their stores are empty. The two ends of a move are exempt, because no majority has both. `baton cluster accept-data-loss` ends the
wait, and the shard continues from the longest log or [the newest store](T-deleted-stores.md).

**Test.** `RejoinTest.waitsAfterLossOfTwoDisks` failed before the fix. `continuesFromSurvivingLogOnceLossIsAccepted` covers the acceptance.

**Cost.** Two damaged logs need an operator even if the third replica happens to be current, because nothing can show that. So does a
cluster that starts from one disk.

A disk that was restored together with a reboot does not know of its loss, and is not counted. If all three directories are empty, every file and
message equals that of a first start.
