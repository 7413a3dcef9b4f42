# K8: Default outcomes that a status code does not prove

- **Found by:** an earlier review.
- **Symptom:** 202 and 207 were successes; 407, 421, 425 and 499 were final declines; any 402 settled an unknown attempt.
- **Cause:** The defaults went by the class of the status code, and assumed that every provider stores its 402.
- **Fix:** 202 is `accepted`, the others are unknown, and no status code counts as stored unless it is declared. The harness declares 402.
- **Tests:** `ReplyClassificationTest`.
- **Cost:** A provider whose 202 is final needs a rule.
