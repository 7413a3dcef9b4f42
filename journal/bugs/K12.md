# K12: a second outcome with another body was reported as saved

- **Found by:** a reviewer of 866e7f8.
- **Symptom:** `effect resolve` printed `SAVED true` and dropped the body.
- **Cause:** apply compares only outcomes, because it never reads the history.
- **Fix:** after a duplicate the server compares the supplied status code and body with the saved ones. A difference gets 409, or 200 with `"saved": false` if the provider's own reply is saved, because senders repeat refused webhooks.
- **Test:** `OutcomeApiTest`.
- **Cost:** bodies are compared as bytes, so other whitespace counts as another body.
- **Rejected:** comparing before the proposal, which two concurrent requests would both pass.
