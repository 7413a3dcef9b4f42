# T-truncated-decline: a cut-off decline lost a body that could be fetched

- **Found by:** the tester of the clients.
- **Symptom:** Code that read a 422's body was suspended, although the provider's status query had the body.
- **Cause:** The fix of [N22](N22.md) made every cut-off decline final, because one that the provider does not store stayed unresolved.
- **Fix:** The gateway sends one status query before it reports such a decline, and uses the body if the stored result is a decline too. A query step is resent.
- **Tests:** `ReplyCompletenessTest.fetchesBodyOfTruncatedDeclineByStatusQuery` and `leavesTruncatedDeclineOfQueryStepToAResend`.
- **Cost:** The decline is saved one query later, and a crash meanwhile leaves it to the next leader's query.

## A failed query, and a replaced response

- **Found by:** the gateway tester.
- **Symptom:** The body was still lost if the provider restarted, and for 53 of 60 declines that were cut off together. A complete 402 in an unsupported encoding was saved as the status query's 200, or as empty.
- **Cause:** The decline was final whatever happened to the one query, which ran for every omitted body and replaced the whole response.
- **Fix:** Only a cut-off decline is fetched, and only a stored response with a body replaces it. Unless the query returns a decline or finds no record, the attempt is unknown, and reconciliation repeats the query.
- **Tests:** `ReplyCompletenessTest.leavesTruncatedDeclineToReconciliationIfStatusQueryDoesNotConfirmIt`, `keepsCompleteDeclineWithUnsupportedEncoding` and `fetchesBodyOfTruncatedDeclineByStatusQuery`, which failed before.
- **Cost:** Part of [N22](N22.md) is open again.
