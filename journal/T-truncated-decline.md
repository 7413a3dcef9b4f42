# T-truncated-decline: a cut-off decline lost a body that could be fetched

- **Found by:** the tester of the clients.
- **Symptom:** Code that read a 422's body was suspended, although the provider's status query had the body.
- **Cause:** The fix of [N22](N22.md) made every cut-off decline final, because one that the provider does not store stayed unresolved.
- **Fix:** The gateway sends one status query before it reports such a decline, and uses the body if the stored result is a decline too. A query step is resent.
- **Tests:** `ReplyCompletenessTest.fetchesBodyOfTruncatedDeclineByStatusQuery` and `leavesTruncatedDeclineOfQueryStepToAResend`.
- **Cost:** The decline is saved one query later, and a crash meanwhile leaves it to the next leader's query. If that one query is refused or fails, the body is omitted ([K45](K45.md)).
