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

**Cost.** As for N30.

## With many cores

**How it showed.** The same streams still ended a server that had 24 cores. With 2 cores and `-XX:ActiveProcessorCount=24` they did not, so the causes
were found in the code, without a heap dump.

**Cause.** A routed request retained its result, outside every budget: until the router's next tick, and for as long as another attempt was unanswered.
A read that takes over 600 ms is also sent to the leader, so under load each waiting attempt could retain a whole history. In addition, up to nine
read threads each held a history before a budget applied, whatever the heap's size.

**Fix.** `RoutedRequest` drops its result when it delivers it. A server has at most one read thread for each 512 MiB of heap, but at least two.

**Test.** `ClusterRouterTest.retainsNoResultWhileAnotherAttemptIsUnanswered` and `LocalShardsTest`. In one run each on 2 cores, the most heap
in use after a full collection was 471 MiB before the fix and 341 MiB with it.

**Cost.** Fewer concurrent reads and history loads on a server with many cores and a heap under 4.5 GiB. The HTTP API has since come to
[read histories in pages](../history-memory.md).
