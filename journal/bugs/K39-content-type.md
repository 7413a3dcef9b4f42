# K39: `content_type` had no limit

- **Found by** the stress tester.
- **Symptom.** A request with a content type of any length was accepted, although its path and headers are limited to 6 KiB.
- **Cause.** The content type is a field of its own, and the check added up only the path and the headers.
- **Fix.** `RequestFactory` counts it too.
- **Test.** The check of request errors in `ProviderConfigurationTest`.
- **Cost.** None.
