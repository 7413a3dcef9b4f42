# T-masked-reply: Credential masking turned a decline into a success

- **Found by:** the connectors tester.
- **Symptom:** With the plug-in setting `result_key: resultCode`, a classifier saw `{"********": "Refused"}`, and a refused payment was saved as `succeeded`. With the header `X-Partner-Key: zimlotravel`, a successful reply's URL was saved as `https://********.provider.test/v/7`.
- **Cause:** The fix of [K37](K37.md) masked replies before classification, and took every value whose name ends in `key` for a secret.
- **Fix:** Only the saved response is masked, after classification. A name such as `X-Partner-Key` is masked everywhere only if it is declared.
- **Tests:** `ReplyConfidentialityTest`.
- **Cost:** An undeclared secret with such a name is saved if a reply echoes it without a label; see [K37](K37.md).
- **Rejected:** Not masking successful replies would save echoed bearer tokens. An entropy check cannot distinguish a key from an account's UUID.
