# K6: One confirmation vouched for every later boot

An audit found by reading that `--confirm-disk-current` in a service file, or a marker on a persistent file system, lets a restored disk vote.

**Cause.** Neither was tied to a boot.

**Fix.** The marker holds the kernel's boot ID, and its joins are revoked in another boot. The option counts only if the previous start lacked it,
which the file `disk-confirmed` records.

**Test.** `RejoinTest.ignoresOperatorStatementThatIsRepeatedAfterAnotherReboot` failed before the fix.
`LogDamageTest.requiresRejoinWithMarkerOfAnotherBoot` covers the marker.

**Cost.** A second confirmation needs a start without the option in between.

One case remains, for which no fix is possible while the option has its documented meaning. Let A be down, and let B start with the option after a reboot.
In one history B's disk is current. In another, B has already started once with the option and committed with A while C was isolated, and a copy from
before that start has been restored. B's disk, marker and command line, and all of C, are the same in both. The option promises that B joins in the
first, so it joins in the second. Recording confirmations on the peers does not help, because C never heard of the earlier one. An option that names
the boot would close the case, but refuses the documented command. `RejoinTest.ignoresOperatorStatementThatIsRepeatedWithCopyFromBeforeIt` is expected to fail.
