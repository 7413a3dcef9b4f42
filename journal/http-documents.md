# JSON in the HTTP API

## Problem

At peak the API validates 2,000 plans of 15 KB and renders 8,000 status documents each second, out of a budget of 250 µs for
each of 30,000 calls. Payload values must stay as written, and a repeated start must match whatever its whitespace and key order.

## Decision

Payloads are never bound to trees. A start is scanned once for the input's byte range and a canonical form, whose SHA-256 is the
digest, and a plan once more by its parser. A status is written straight from the history events, with payload bytes copied in.
Provider bodies are scanned when they are rendered, because nothing validates them before they are saved. The figures below predate
the changes in [status-reads.md](status-reads.md).

| Request | Event-loop CPU | For each call at peak (derived) |
|---|---|---|
| Start, 15 KB plan with 15 effects | 237 to 284 µs | 16 to 19 µs |
| Status, 8 completed effects, 26 KB | 52 to 108 µs | 14 to 29 µs |
| The same with `include_payloads=false`, 2.6 KB | 32 to 51 µs | 9 to 14 µs |

These are the last six of nine rounds of 4,000 sequential requests, over plaintext HTTP/1.1 on a busy 2-core machine. Shards and
the gateway's request check were fakes, and every request had the same body, so the figures cover the HTTP layer with warm caches.
The start was measured with a digest of UTF-8, which gave all unpaired surrogates one value. It now hashes UTF-16, twice the bytes.

Not built, and so not measured:

- A tree with exact numbers. It allocates for every value of bodies that are only copied.
- A digest of the raw bytes, with the canonical comparison only after a mismatch. It would save one of the two scans, but apply would
  have to read the saved input, and a remembered ID outlives its input.
- Saving "is JSON" with each provider reply. It would remove the scan at each read, which is part of the gap between the last two rows.

## Pitfalls

- Jackson detects UTF-16 and byte order marks, so such a provider body would pass as JSON and corrupt the enclosing document.
  The validating parser has charset detection off.
- One test hung once for 60 s. The first guess, a lost completion in the join over shards, was wrong: 40 repeats over HTTP/1.1 and 40
  over HTTP/2 passed. With more new connections, the JDK's `HttpClient` hung on 2 of 75 when a large listing directly followed the
  101 of an h2c upgrade. The server now waits for a PING's answer before serving such a read: 0 of 500. The cause inside the client was not traced.
