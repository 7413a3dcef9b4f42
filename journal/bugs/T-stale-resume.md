# A delayed resume undid a later pause

- **Found by:** the tester of the operator's tools.
- **Symptom:** the first attempt of a command that had failed over arrived after the next pause.
- **Cause:** a pause or resume had no identity, so the last arrival won.
- **Fix:** the Java client and the CLI send one `Baton-Request-Id` for all attempts of a request, and each shard remembers the last 16 of pauses and resumptions.
- **Test:** `CallDispatchTest.ignoresResumeThatIsDeliveredAgainAfterALaterPause` and `RepeatedRequestTest`.
- **Cost:** other clients must send the header themselves.
