# A late acceptance hid a late success

- **Found by:** the tester of recorded runs. The opposite order was found in the code.
- **Symptom:** after `not_applied` and an acknowledged `late_acceptance`, a webhook's success was listed nowhere. In the opposite order, the acceptance replaced the listed `late_success`.
- **Cause:** only an attempt's first report could list an effect again, and it always did.
- **Fix:** from log entry format 5 on, a success from any source supersedes an acceptance, and an acceptance never supersedes a success. A repeated webhook still lists nothing.
- **Test:** `ConflictOrderTest`.
- **Cost:** a new [entry format](../format-versions.md).
