# A refused HTTP/2 stream is unknown

## Problem

RFC 9113, section 8.7, lets a client resend a stream that got `REFUSED_STREAM` or lies above a `GOAWAY`. Version 0.1.0 did so. A Node.js server that calls
`session.goaway()` goes on handling later streams until it has written that frame, and it got 50 of 800 bookings twice.

**Wrong guess:** that a graceful `GOAWAY` can be trusted, and only one with an error code cannot.

## Options

| Option | Result |
|---|---|
| Trust refusals only with `deduplication` | The resend is safe, but `not_applied` is not: a cancellation before the resend would end the step, and leave the booking uncompensated. |
| A setting that declares refusals reliable | Its user cannot check that, and a provider can change its server at any time. |
| **Every written request is unknown** | Chosen. It also removes a kind of result. |

## Cost

Honest refusals are now unknown too. Without `deduplication` they need a status query or an operator, and with it a resend's decline is final only if it is stored.

The common source is nginx, which refuses what follows a connection's 1,000th request. So the gateway replaces a connection after `max_requests_per_connection`, by default 1,000.
That is one handshake for 1,000 calls, which a provider with both `deduplication` and `status_query` does not need. A reload of a provider's proxy still leaves the calls of one round trip unknown, as on HTTP/1.1.

## Written requests that still count as not sent

- A TLS 1.3 certificate alert before any reply on an HTTP/1.1 connection. It is part of the handshake, which precedes all requests.
- `headers_too_large`, which the encoder reports before it produces a byte.

## Other legal `SETTINGS`

`Http2SettingsTest` sends the extremes of each setting of RFC 9113, and unknown settings. One of its 21 cases failed: under `MAX_CONCURRENT_STREAMS=0`, one waiting call
opened 11 connections in a second, because each looked full. The handshake now lasts until the server allows a stream.

## Tests

`ConnectionFailureTest.leavesResetStreamUnknown`, `leavesStreamAboveGoAwayUnknown` and `NginxTest.replacesHttp2ConnectionBeforeNginxRefusesStreams` failed before.
