# N13: An unreadable 200 passed its decline rule

- **Found by:** the gateway tester.
- **Symptom:** `402 Payment Required`, two JSON documents and UTF-16 without a byte order mark succeeded.
- **Cause:** Only the first JSON value was parsed, and ASCII in UTF-16 is valid UTF-8.
- **Fix:** Trailing tokens, NUL characters and contradictory repeated members make a rule undecidable, and so the reply unknown.
- **Tests:** `ReplyClassificationTest`.
- **Cost:** Such replies need reconciliation.
