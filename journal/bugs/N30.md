# N30: large requests filled the heap

**Found by** the API tester and the client tester.

**How it showed.** Twenty concurrent plan starts of 2 MB ended a server with a 600 MB heap. So did about 70 refused requests with long keys, which
[N8](N8.md) fixes.

**Cause.** The budget counts a document's source bytes, but validating a plan can allocate 100 times as much, and Vert.x's pool did so on 20 threads
at once.

**Fix.** Large documents are processed on one thread for each GiB of heap, and at most one for each core. The others wait as source bytes, which the
budget bounds.

**Rejected.** Charging each request for its worst case would refuse a second ordinary 2 MB start.

**Test.** `OffloadingTest`.

**Cost.** Documents over 256 KiB queue behind each other on a small heap.
