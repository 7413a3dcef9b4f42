# An effect that was already unknown was not listed with the reason of a loss

**Found by** the restore tester.

**How it showed.** Effects that had got a 500 or no reply before an outage kept `ambiguous_response` or `gateway_unreachable`, during the hold and after
`accept-data-loss`. None was sent, but the listing did not tell the operator to look them up by their contents.

**Cause.** A step stores one reason. The loss sets it only if it is empty, and the expiry of a permit or a late report overwrites it.

**Fix.** Listings and statuses derive the reason from the shard's losses when they are read. No apply rule changes, so this also covers losses that
were saved earlier, and the step's own reason returns after `confirm-disks`.

**Test.** `DataLossTest.listsUnknownEffectWithTheReasonOfTheLoss` failed first.

**Cost.** While a loss covers an effect, only the history shows the reason of its own attempts.
