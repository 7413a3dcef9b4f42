# N32: A server without a token kept its shards

- **Found by:** the gateway tester.
- **Symptom:** Its effects failed with `authentication_failed` while the other servers reached the provider.
- **Cause:** Reachability ignored the token endpoint, and no call got as far as the provider.
- **Fix:** While a server needs a token, that endpoint counts for reachability and is probed.
- **Tests:** `OAuth2Test.reportsProviderAsUnreachableWhileNoTokenCanBeRequested`.
- **Cost:** None. A token endpoint that accepts connections but answers with errors causes no handover.
