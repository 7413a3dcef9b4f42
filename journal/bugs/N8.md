# N8: valid JSON with many similar keys was refused or misread

**Found by** the API tester, and in the gateway by the client tester.

**How it showed.** Documents whose keys are data, such as `hotel-12340/room-100/2027-01-06`, gave 400 or 500 for starts, suspended plans,
and turned a provider's 200 into an unresolved effect. Refused requests with long keys also filled the heap (the first half of N30).

**Cause.** Each Jackson factory has one symbol table for all its parsers. The keys of earlier documents stayed in it until its collision area overflowed.

**Fix.** `JsonParserFactory` gives each parser its own table, which grows on an overflow. `JsonCodec`, the HTTP API and the gateway use it.

**Rejected.** Turning `CANONICALIZE_FIELD_NAMES` off selects Jackson's character-based parser, which has no byte offsets and replaces malformed UTF-8.
A factory subclass with a placeholder table depends on Jackson's internals, and an application chooses the SDK's Jackson version.

**Test.** `SimilarKeysTest`.

**Cost.** Each parse allocates a table and its own key strings. That was not measured alone. Keys that are built to collide are compared with
up to 8,192 others each, so 40,320 of them in one document took several seconds on a loaded machine.
