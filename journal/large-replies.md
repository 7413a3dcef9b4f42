# A reply over the payload limit

**Problem.** A reservation's reply of 2.2 MB lost its whole body, and with it the ID that its cancellation needed ([K45](bugs/K45.md)).

| Option | Why not |
|---|---|
| A higher payload limit | Moves the boundary, and replies of 2 MiB already [cause elections](bugs/K49-elections.md) |
| The request names the values to keep | A plan could, but code declares only a type, and a default must be safe |
| Omit large values silently | Code would read a voucher as null |
| **Save the JSON with a marker in place of each large value** | Chosen |

The gateway reads up to 16 MiB, within its memory for replies. It replaces strings over 16 KiB, and arrays and objects that still exceed 512 KiB. The reply keeps
`body_omitted`, so classification rules stay undecided and no stored format changes. Code continues if its type has no property for an omitted value, and a compensation function sees such a value as null.

**Wrong guess.** That a parser could throw when an omitted value is read. For a record, Jackson copies unknown properties into a buffer, which reads them all.
The SDK serializes the mapped value and looks for the marker instead, which misses a property without a getter.

**Limits.** A reply over 16 MiB, one that is not JSON, and one that still exceeds 2 MiB lose the whole body.
