# A loss that was accepted during an upgrade repeated captures

**Found by** the operator tester.

**How it showed.** Two upgraded servers lost their disks while the third ran the previous release. After `accept-data-loss`, five of nine captures
reached the provider twice.

**Cause.** The older server ignored the accepted term, won the election with the longest log, and journaled no loss.

**Fix.** A replica joins only once each voter has confirmed in its answer that it saved the accepted term.

**Test.** `RejoinTest.waitsAfterAcceptedLossForVoterThatCannotSaveIt` failed before the fix.

**Cost.** The shard waits until the surviving server is upgraded.
