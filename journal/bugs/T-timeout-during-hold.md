# A held effect timed out as its hold ended

**Found by** the tester of the fix for [T-key-after-loss](T-key-after-loss.md).

**How it showed.** After a long outage with reboots, a task scheduled a capture with a timeout of 10 s, and the operator ran `confirm-disks` 20 s
later. The capture ended as `not_applied` without being sent, and the task failed. Nothing was repeated or lost. After `accept-data-loss` such an
effect stayed listed, so only a confirmation of disks that had been restored could make that outcome false.

**Cause.** The hold deferred the timer but kept its deadline.

**Fix.** From log entry format 6, the confirmation restarts the timeout of each effect that was scheduled during the hold. The result is the same as if
the workers had started only after the confirmation, which task code must tolerate anyway.

**Test.** `DataLossTest.sendsHeldEffectWhoseTimeoutPassedBeforeTheDisksWereConfirmed` and `startsTimeoutOfHeldEffectAtTheConfirmation` failed first.
`keepsTimeoutOfHeldEffectInFormat5` and `listsHeldEffectPastItsTimeoutOnceTheLossIsAccepted` pass with and without the fix.

**Cost.** Log entry and stored state format 6. A confirmation before the last server's upgrade has the old effect.

**Rejected.** By reasoning: extending the deadline of an effect that was scheduled before the outage, or the task's timeout. Those began before the
hold, and an irreversible call after them is worse than a true `not_applied`. A later deadline in the leader's memory alone would not survive a takeover.
