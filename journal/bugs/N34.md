# N34: a server that missed a replacement refused the new server

- **Found:** The load tester. Two connected regions had no quorum.
- **Cause:** The handshake refused unknown senders, and the membership was fetched only from known ones.
- **Fix:** The handshake carries the membership, as for [N6](N6.md).
- **Test:** `MembershipChangeTest.formsMajorityWithServerWhoseAdditionItMissed` failed before the fix.
- **Cost:** A few kilobytes for each new connection.
