# K25: event streams of a large history filled the heap

**Found by** the stress tester.

**How it showed.** 200 streams of a task with 10 MiB of history ended a server with a 1 GiB heap.

**Cause.** Four kinds of copy were in no budget. Twenty threads each rendered a history. An open stream retained the events of its first read. The
replies to forwarded reads queued without a limit. And results waited in the queue of a busy event loop: 488 MiB in a heap dump.

**Fix.** The limit on threads of [N30](N30.md). A stream drops its first read once it is written, a peer connection refuses large replies while 64 MiB
are queued, and a result counts toward the budget before it is queued. Reads that do not fit get 429.

**Rejected.** The limit on threads alone, and then the first three fixes: the server still ran out of memory. Dropping the sink's reference to the
stream: Vert.x's future chain retains the producer too.

**Test.** `OffloadingTest`, `ShardClientTest`, `TaskApiTest.retainsNoEventThatAnOpenStreamHasWritten` and
`InboundConnectionFuzzTest.boundsTheQueuedRepliesToRequestsThatArrivedTogether`.

**Cost.** As for N30. A history is still read whole, on each of the store's read threads, before a budget applies.
