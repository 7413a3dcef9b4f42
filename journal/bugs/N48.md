# N48: a server with a failed disk was never removed

- **Found:** The tester of the server leads.
- **Cause:** The removal waited until the server had stopped its replicas, which it did only after saving the membership.
- **Fix:** A replica that has moved away and has no open call no longer counts as running.
- **Test:** `MembershipChangeTest.removesServerThatCannotSaveMembershipAndDisconnectsIt` failed before the fix.
- **Cost:** None.
