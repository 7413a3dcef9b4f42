# Fuzzing the parsers

## Problem

Baton parses plans, configuration, PEM files, provider replies, page tokens, peer frames and its own files. The tests covered only the
malformed inputs that somebody had thought of.

## Decision

Each `*FuzzTest` applies one to three seeded edits to a valid input. Where a second implementation exists, it is the oracle: Jackson's tree for
plans and bodies, `Duration.parse`, `URLDecoder`. Elsewhere the property is that the input is refused with a message for users, or accepted
with its invariants intact. Random bytes would stop at the first token, so the most frequent edit replaces one word. Coverage-guided fuzzing was not tried.

| Parser | Fault found |
|---|---|
| `Retry-After` | Netty's date parser throws above 64 characters, while a definite reply was being converted. |
| Marker | An unknown flag threw. It also had no checksum, so a lowered position would confirm a log that had lost records. |
| Plan | An unpaired surrogate was saved and sent as `?`. |
| Status query result | With a repeated key, rules matched the last value and the result was the first. |
| Peer frames | Frames that were buffered behind an invalid one were served after the close. |
| Configuration | SnakeYAML throws `NumberFormatException` for the escape `\UFFFFFFFF`. |
| PEM | A key file with a byte order mark was refused. An example test found this, not a mutant. |

## Not fixed

The log scan accepted a mutant that had a whole valid record at the wrong offset. The first response was to make the test's records longer than any
edit, which only hid the case. The checksum now includes the record's position, and the records are short again.
