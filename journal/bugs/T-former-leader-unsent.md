# A former leader's crash made unsent calls unknown, also after a pause

- **Found by:** the client and gateway tester.
- **Symptom:** 20 calls waited for an OAuth2 token when their leader handed over. The new leader confirmed a pause, and the former one was killed 2 s later. The provider got no call, and all 20 were listed as `gateway_unreachable`.
- **Cause:** [a pause](T-paused-unknown-calls.md) ends only the current leader's attempts. A former leader reported its unused permits only at the gateway's next check, up to 10 s later.
- **Fix:** at the end of its term, a leader revokes each unused permit and reports its attempt as unsent. The same atomic flag decides between the send and the revocation.
- **Test:** `CallDispatchTest.reportsOnlyTheUnusedPermitsAsUnsentWhenTheTermEnds`, which failed first.
- **Cost:** one more report for each such call.
- **Limit:** a leader that fails before it has reported leaves its permits unknown, as at any crash. No other server can know whether they were used.
