# N33-server: servers sent bad addresses to workers

- **Found:** The operations tester. Workers lost their sessions.
- **Cause:** `add-node` accepted any host, and each server advertised its own file's entries for its peers.
- **Fix:** `add-node` refuses an address that forms no URL. Servers advertise the address that each member reports for itself, or else the saved one, and omit a malformed one.
- **Test:** `MembershipChangesTest.refusesInvalidAddition` failed before the fix. Also `NodeAddressesTest`.
- **Cost:** None.
