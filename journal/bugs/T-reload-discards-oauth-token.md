# A reload discarded valid OAuth2 tokens

- **Found by:** the tester of the operator's tools.
- **Symptom:** Adding an API token during an outage of the token endpoint stopped all calls.
- **Cause:** Each reload created authenticators without tokens.
- **Fix:** A new authenticator inherits the token if `oauth2` is unchanged.
- **Tests:** `OAuth2Test.keepsTokenAcrossReloadUnlessItsSettingsChange`.
- **Cost:** None.
