# N23: Calls that no provider read were unknown

- **Found by:** the gateway tester and the tester of the client leads.
- **Symptom:** Effects needed an operator after an expired client certificate with TLS 1.3, or with headers over an HTTP/2 limit.
- **Cause:** A TLS 1.3 client finishes its handshake before the server checks the certificate, and the alert counted as a lost connection. The encoder's refusal counted as a reset.
- **Fix:** A certificate alert before the first response means that the attempt was not sent, and the provider is unreachable for at least 2 s. Headers that the encoder refuses were not sent either.
- **Tests:** `ProviderTlsTest`, `ConnectionFailureTest.reportsHeadersOverHttp2LimitAsNotSent`.
- **Cost:** None.
- **Failed attempts:** The pool first looked for the alert when the channel closed, and missed it. It is now notified directly.

## A rejection without an alert

- **Fix:** A new HTTP/1.1 connection that has presented a certificate over TLS 1.3 carries no request for as long as its handshakes took. A close in that time is a failed connection attempt.
- **Test:** `ProviderTlsTest.sendsNothingIfServerClosesAfterTls13HandshakeWithoutAlert`, which failed before.
- **Cost:** Such a connection takes twice as long to open, by at most a sixth of `connect_timeout`.
- **Open:** The wait does not cover a server that decides later. Its close looks exactly like a crash after it has read the request, so the attempt must stay unknown (RFC 8446, appendix E.1.2).
  `reportsCallAsNotSentIfServerRejectsClientCertificateLateWithoutAlert` is expected to fail.
- **Rejected:** A preliminary `OPTIONS` request would prove acceptance, but providers would receive requests that no task has made.
