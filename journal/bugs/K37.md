# K37: Echoed credentials entered the log

- **Found by:** an earlier review.
- **Symptom:** The body of a 401 that quoted the API key was replicated.
- **Cause:** Every reply was journaled whole.
- **Fix:** A reply that is no outcome keeps only its status code. In other replies, known credentials are masked. Plug-ins' exceptions about replies are logged without their messages.
- **Tests:** `ReplyConfidentialityTest`, `CredentialRedactorTest`.
- **Cost:** One search of each reply for each credential. A credential that the provider hashes, truncates or encodes again is not recognized.

## Which values are secrets

| Rule | Result |
|---|---|
| Every value whose name ends in `key`, `token` and the like | Tasks got wrong data: `https://********.provider.test` under `X-Partner-Key: zimlotravel` ([T-masked-reply](T-masked-reply.md)). |
| Three levels of certainty, by name, length, outcome and the label before the echo (version 0.1.0) | A success kept an `X-API-Key` of 12 characters. `{"caller": "s3cr3t-42"}` under `X-Key` has the same form as `{"partner": "zimlotravel"}`, so no such rule can be right. |
| Every header is secret unless declared public | An existing `X-Version: 2` would mask data in every reply. |
| Only declared values | Existing configurations would lose their masking in silence, and a plug-in's tokens have no value to declare. |
| **Declared names, and standard ones such as `X-API-Key`** | Chosen. The value's length, the outcome and the reply's labels do not decide what is secret. |

- **Tests:** `ReplyConfidentialityTest.masksShortApiKeyInSuccess` failed before. `masksDeclaredSecretWhateverItsNameOrContext` replaces two expected failures.
- **Wrong first version:** It masked an undeclared `X-Key` nowhere and only warned, so an unchanged configuration exposed what version 0.1.0 had masked.
  Without `secret_names`, such names now keep that version's rule (`SuspectedCredential`). A declaration turns it off.
- **Open:** An undeclared `X-Key` without a label is still saved: `masksUndeclaredSecretThatTheReplyDoesNotLabel` is expected to fail. Its reply has the form of one in `keepsDeclineWithValueOfAmbiguousSetting`.
- **Cost:** An account's ID under a standard name is masked in successes too.
  A secret under 8 characters stays readable inside a longer word, because masking `k1` there would damage IDs.
