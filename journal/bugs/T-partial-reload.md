# `Cannot reload` applied tokens without saying so

- **Found by:** the tester of the operator's tools.
- **Symptom:** A file with a missing plug-in was refused, but its deletion of a token took effect.
- **Cause:** Tokens are applied first on purpose, so that a provider cannot prevent a revocation. The message and the manual said otherwise.
- **Fix:** Both now state it. The behavior is unchanged.
- **Tests:** None for the wording.
- **Cost:** None.
