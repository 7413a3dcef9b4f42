# N28-removal-undone: `add-node` undid a removal

- **Found:** The tester of the server leads.
- **Cause:** Only completed removals were checked.
- **Fix:** A member in the state `removing` gets 409 too.
- **Test:** `MembershipChangesTest.refusesToAddMemberThatIsBeingRemoved` failed before the fix.
- **Cost:** A mistaken `remove-node` cannot be undone, as documented.
