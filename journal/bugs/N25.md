# N25: provider reloads broke saved tasks

- **Found by:** the API tester, the tester of server leads and the gateway tester.
- **Symptom:** a repeated start got 400, an accepted plan was suspended, and status queries stopped after a new `base_url`.
- **Cause:** a start was validated before its ID was looked up. The leader took its own outdated providers for final. Status queries required the first attempt's endpoint.
- **Fix:** an invalid plan is looked up by ID and digest before it is refused. A plan's call waits for a provider that the leader lacks, and is listed after 60 s. Status queries follow the new endpoint, where "not found" permits no resend.
- **Test:** `CallDispatchTest.waitsUntilTheLeaderHasLoadedAPlansProvider`, `queriesButDoesNotResendAtAnotherEndpoint`, and `OutcomeApiTest`.
- **Cost:** refusing a plan for its providers needs a quorum. A plan whose provider was removed waits instead of being suspended.
