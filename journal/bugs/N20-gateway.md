# N20: A cut-off late success listed no conflict

- **Found by:** the tester of the client leads.
- **Symptom:** A cut-off 200 after a saved `not_applied` was listed nowhere.
- **Cause:** The gateway discarded the status code.
- **Fix:** The unknown result keeps it, and [the core](N20-core.md) lists the conflict.
- **Tests:** `ConnectionFailureTest.leavesReplyUnknownUnlessItIsProvablyComplete`.
- **Cost:** None.
