# N12: A request was cut off after an early 200

- **Found by:** the gateway tester.
- **Symptom:** The provider received 65,535 of 300,018 bytes, and the effect succeeded.
- **Cause:** The end of any reply cancelled the upload.
- **Fix:** After a 2xx the upload continues, and the reply counts only once the request is written or the provider resets the stream with `NO_ERROR`. Otherwise the attempt is unknown. HTTP/1.1 follows the same rule.
- **Tests:** `EarlyReplyTest`, for HTTP/2 only.
- **Cost:** An early 200 from a provider that stops reading is unknown after `request_timeout`.
- **Failed attempts:** A test against a Vert.x server did not reproduce the cut, so the test writes frames itself.
