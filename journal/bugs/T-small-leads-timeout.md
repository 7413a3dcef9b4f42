# A very long timeout stopped all calls

- **Found by:** the tester of the clients' record.
- **Symptom:** With `idle_timeout: 999999d`, effects stayed pending and unlisted.
- **Cause:** Its conversion to nanoseconds overflowed.
- **Fix:** A provider's timeouts over 36,500 days are refused.
- **Tests:** `ProviderLimitsTest.refusesTimeoutThatOverflowsNanoseconds`.
- **Cost:** None.
