# K25: event streams of a large history filled the heap

**Found by** the stress tester.

**How it showed.** 200 streams of a task with 10 MiB of history ended a server with a 1 GiB heap.

**Cause.** Three copies were in no budget. Twenty threads each rendered a history. An open stream retained the events of its first read. And the
replies to forwarded reads queued without a limit, because one socket read holds thousands of requests.

**Fix.** The limit on threads of [N30](N30.md). A stream drops its first read once it is written, and a peer connection refuses large replies while 64
MiB are queued. Streams that do not fit the budget get 429.

**Rejected.** The limit on threads alone: the server still ran out of memory. Dropping the sink's reference to the stream: Vert.x's future chain
retains the producer too.

**Test.** `OffloadingTest`, `TaskApiTest.retainsNoEventThatAnOpenStreamHasWritten` and
`InboundConnectionFuzzTest.boundsTheQueuedRepliesToRequestsThatArrivedTogether`.

**Cost.** As for N30. A history is still read whole, on each of the store's read threads, before a budget applies.
