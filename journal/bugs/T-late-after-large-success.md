# A timed-out HTTP/2 call arrived after `not_applied`

**Found by** the gateway tester.

**How it showed.** After a success with a body of 9,000 bytes, the next call timed out during packet loss. It arrived from the closed socket 4.5 s
after an operator had saved `not_applied`.

**Cause.** Since [T-early-success](T-early-success.md), such a connection closed with a FIN even if it had an abandoned request.

**Fix.** A connection with an abandoned request is reset, as with HTTP/1.1, unless [a later request was answered](T-success-after-timeout.md).

**Test.** `LateDeliveryTest.resetsHttp2ConnectionWithTimedOutCallAfterLargeSuccess`, which failed first.

**Cost.** A provider that confirms a large request and then reads nothing for a whole `request_timeout` loses its end.
