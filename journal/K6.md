# K6: One confirmation vouched for every later boot

An audit found by reading that `--confirm-disk-current` in a service file, or a marker on a persistent file system, lets a restored disk vote.

**Cause.** Neither was tied to a boot.

**Fix.** The marker holds the kernel's boot ID, and its joins are revoked in another boot. The option counts only if the previous start lacked it,
which the file `disk-confirmed` records.

**Test.** `RejoinTest.ignoresOperatorStatementThatIsRepeatedAfterAnotherReboot` failed before the fix.
`LogDamageTest.requiresRejoinWithMarkerOfAnotherBoot` covers the marker.

**Cost.** A second confirmation needs a start without the option in between.

One case remains: the option stays in the service file, and a copy from before it was added is restored during a reboot. Disk, marker and command line
then equal those of a true confirmation. Requiring an earlier start in the same boot would close it, but would refuse the documented command.
