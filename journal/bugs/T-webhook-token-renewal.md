# `issue-certificate` refused the file that `cluster init` writes

- **Found by:** the tester of the operator's tools.
- **Symptom:** with any webhook token in the file, no certificate could be issued or renewed.
- **Cause:** the [earlier fix](T-issue-certificate.md) skipped `providers`, and the validation then refused each token that names one. Its test had no such token.
- **Fix:** that command's loader skips those tokens too.
- **Test:** `CheckConfigTest.issuesCertificateForConfigurationWithWebhookToken`.
- **Cost:** none.
