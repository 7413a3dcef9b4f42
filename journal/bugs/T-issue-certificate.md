# A renewal needed the providers' secrets

- **Found by:** the tester of the operator's tools.
- **Symptom:** `issue-certificate` failed on the machine with `ca.key`, because a variable was not set.
- **Cause:** It expanded the whole file.
- **Fix:** It skips `providers`. The manual now says that `--host` must be repeated at each renewal.
- **Tests:** `CheckConfigTest.issuesCertificateWithoutVariablesOfProviders`.
- **Cost:** None.
