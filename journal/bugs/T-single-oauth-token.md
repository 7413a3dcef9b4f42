# T-single-oauth-token: a provider that keeps only the latest token valid (partly open)

- **Found by:** a review of the OAuth2 changes.
- **Symptom:** After a second revocation within 10 s, a server kept sending the revoked token, and each call got 401.
- **Cause:** Rejections replaced a token at most once in 10 s, because a 401 need not concern the token.
- **Fix:** The interval ends when the rejected request is accepted, which shows that the token was the cause. With that alone, the tester of the clients still measured delays of up to 43 s, so a token that was accepted
  and then gets two consecutive 401s is replaced once it is 1 s old. That rule has only a unit test, `replacesAcceptedTokenAfterConsecutiveRejections`.
- **Tests:** `OAuth2Test.replacesEachTokenThatTheProviderRevokes`, which failed before, and `fetchesOneTokenForRejectionsBetweenOtherRequestsSuccesses`.
- **Cost:** The gateway keeps one rejected request for each provider.
- **Open:** Servers that share a `client_id` still revoke each other's tokens, so their calls get 401 and are resent. If a token is revoked before its first use, the interval applies.
  The replacement cannot prevent that: it needs one token for the cluster, and credentials are never replicated. `sharesTokenBetweenServersIfOnlyTheLatestIsValid` is expected to fail.
