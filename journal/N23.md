# N23: Calls that no provider read were unknown

- **Found by:** the gateway tester and the tester of the client leads.
- **Symptom:** Effects needed an operator after an expired client certificate with TLS 1.3, or with headers over an HTTP/2 limit.
- **Cause:** A TLS 1.3 client finishes its handshake before the server checks the certificate, and the alert counted as a lost connection. The encoder's refusal counted as a reset.
- **Fix:** A certificate alert before the first response means that the attempt was not sent, and the provider is unreachable for at least 2 s. Headers that the encoder refuses were not sent either.
- **Tests:** `ProviderTlsTest`, `ConnectionFailureTest.reportsHeadersOverHttp2LimitAsNotSent`.
- **Cost:** None. A server that closes without an alert still leaves the attempt unknown.
- **Failed attempts:** The pool first looked for the alert when the channel closed, and missed it. It is now notified directly.
