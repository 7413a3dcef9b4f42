# N40-drain: a drain lost replies, or never ended

- **Found:** The load tester and the tester of the server leads.
- **Cause:** Idle servers exited first and ended the majority. The wait for open calls and the close had no timeout.
- **Fix:** A draining server reports that it awaits results, and draining peers stay until none does. The drain ends within the longest `request_timeout` since the start plus 34 s. If the close has not ended 4 s after that, the process exits with 1.
- **Test:** `BatonServerTest.keepsMajorityUntilDrainingPeerHasSavedItsResults` failed before the fix. No test in the project covers the final timeout.
- **Cost:** Every drain takes 1 s longer. Signals that are further apart can still end the majority before the last server drains.
