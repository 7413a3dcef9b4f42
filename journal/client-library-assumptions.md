# What the code assumes about its HTTP, JSON and Protobuf libraries

A library's silent retry, limit or default can break a promise without failing a test. Each assumption below was checked
against Netty 4.2.21, Vert.x 5.2.3, JDK 25, Jackson 2.23.0 and Protobuf 3.25.9. No source was available for Netty's HTTP/2
and TLS modules and for Jackson's parser, so their bytecode was read or their behaviour tested.

## Mismatches

| Library | Assumption | Finding | Change |
|---|---|---|---|
| Netty | A reply's body is its content. | The codecs do not decompress. With `Accept-Encoding: gzip`, which Expedia Rapid requires, no body rule matched, so a refusal with status 200 counted as a success. | The gateway decompresses gzip up to the payload limit. Another compression counts as an omitted body. |
| Netty | `connect_timeout` alone bounds the handshakes. | `SslHandler` has its own timeout of 10 s. | It is disabled. |
| Jackson | A rule's value is compared with the reply's text. | A tree holds a double, so `0.00` became `0.0` and matched nothing. | Decimals are compared as written. |
| Vert.x | A server writes only to its data and marker directories. | Class path resolving creates a temporary directory at start, and each crash left one behind. | It is disabled. |
| Jackson | A value maps exactly or fails. | A missing or null primitive becomes 0, a `ZonedDateTime` loses its zone name, and `Optional` is refused. | Documented. Failing on a missing primitive would suspend running tasks when a field is added, and a zone name is not ISO 8601. |

## Confirmed

| Library | Assumption | Evidence |
|---|---|---|
| Netty | Many timed-out or refused streams do not close a client's connection. | `AbstractHttp2ConnectionHandlerBuilder` limits resets to 200 for each window on servers only. |
| Netty | No request waits for a stream after its permit check. | `StreamBufferingEncoder` is optional, and the gateway does not ask for it. |
| Netty | A 1xx reply does not consume the request, and a reply to `HEAD` has no body. | `HttpClientCodec.isContentAlwaysEmpty` |
| Netty | Providers' and peers' host names are verified. | Both client contexts set the algorithm, and `ProviderTlsTest` covers providers. |
| Vert.x | No default is below Baton's limits. | The request line (4 KiB), headers (8 KiB), WebSocket messages (256 KiB), streams (100) and resets (200 in 30 s) are overridden. `100-continue` is not automatic, and `BodyReader` answers it. TLS is 1.2 or 1.3. |
| JDK | The client follows no redirect, so a token stays with its server. It verifies host names. | `HttpClientImpl`, `AbstractAsyncSSLConnection` |
| JDK | Its own retries are harmless. | `MultiExchange` repeats `GET` and `HEAD`, and every API request is idempotent. |
| JDK | A stalled reply cannot block the client. | The request timeout ends with the headers, but `RequestAttempts` has its own deadline. |
| JDK | A lost server is detected in 2 s. | The client's connect timeout includes the TLS handshake. The WebSocket builder's bounds the upgrade request. |
| Jackson | Numbers and strings survive a round trip. | Tested with `19.90`, `1e3`, unpaired surrogates, and surrogate pairs at 5,000 offsets. A fraction or an overflow in an integer field fails. So do numbers over 1,000 digits and names over 50,000 characters. |
| Protobuf | A history of 64 MiB can be parsed. | `CodedInputStream` allows 2 GiB. |
| Protobuf | Distinct names stay distinct in UTF-8. | The API and `StepRules` refuse unpaired surrogates before they are encoded. |
