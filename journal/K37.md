# K37: Echoed credentials entered the log

- **Found by:** an earlier review.
- **Symptom:** The body of a 401 that quoted the API key was replicated.
- **Cause:** Every reply was journaled whole.
- **Fix:** A reply that is no outcome keeps only its status code. In other replies, known credentials are masked. Plug-ins' exceptions about replies are logged without their messages.
- **Tests:** `ReplyConfidentialityTest`, `CredentialRedactorTest`.
- **Cost:** One search of each reply for each credential. A credential that the provider hashes, truncates or encodes again is not recognized.

## Short and ambiguous secrets

- **Found by:** the connectors tester, and the review of [T-masked-reply](T-masked-reply.md).
- **Symptom:** A success that echoed the request's headers was saved with the value of `X-Key`. A decline was saved as `https://********.provider.test` under `X-Partner-Key: zimlotravel`.
- **Cause:** Only the setting's name and the outcome decided, and a name that ends in `key` fits both a secret and an account's ID.
- **Fix:** The reply's context decides too. Such a value is masked in a success after its own header's name, and in a decline after a word such as "key".
- **Tests:** `ReplyConfidentialityTest.masksShortOrAmbiguousCredentialThatTheReplyLabels` and `keepsDeclineWithValueOfAmbiguousSetting`, which failed before.
- **Cost:** A decline that quotes the value of `X-Key` without any label now keeps it.
- **Open:** `{"caller": "s3cr3t-42"}` under `X-Key: s3cr3t-42` has the same form as `{"partner": "zimlotravel"}` under `X-Partner-Key: zimlotravel`, and only the first must be masked.
  No rule on the configuration and the reply separates them. Masking both was the first fix, and gave tasks wrong data. `masksAmbiguousCredentialWithoutLabel` and `masksAmbiguousCredentialWithoutLabelInDecline` are expected to fail.

## A field that resembles a header

- **Found by:** the gateway tester.
- **Symptom:** Under `Account-Key: zimlotravel`, a success's `account_key` was masked, and the next step sent `********`.
- **Cause:** The label treated `-` and `_` as equal everywhere, to match the CGI form.
- **Fix:** The label is the name itself, or its CGI form with the prefix `HTTP_`.
- **Test:** `CredentialRedactorTest.keepsFieldOfSuccessWhoseNameOnlyResemblesHeaderName`, which failed before.
- **Cost:** A success's `api_key` keeps a value of `Api-Key` that is under 16 characters.
