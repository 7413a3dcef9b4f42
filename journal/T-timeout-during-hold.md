# A held effect times out as its hold ends (open)

**Found by** the tester of the fix for [T-key-after-loss](T-key-after-loss.md).

**How it showed.** After a long outage with reboots, a task scheduled a capture with a timeout of 10 s, and the operator ran `confirm-disks` 20 s
later. The capture ended as `not_applied` without being sent, and the task failed. Nothing was repeated or lost.

**Cause.** The hold defers a timer but keeps its deadline. That fix extended the hold to providers that deduplicate, whose effects used to be sent at
once.

**Fix.** None. A later deadline changes how a decision is applied, and so needs a new log entry format. That fix stays, because a second charge is
worse than a booking that fails and is compensated.

**Test.** `DataLossTest.sendsHeldEffectWhoseTimeoutPassedBeforeTheDisksWereConfirmed`, an expected failure.
