# K25: event streams of a large history filled the heap

**Found by** the stress tester.

**How it showed.** 200 streams of a task with 10 MiB of history ended a server with a 1 GiB heap.

**Cause.** Twenty threads each rendered a history, with several copies that no budget counted.

**Fix.** The limit on threads of [N30](N30.md). Streams that do not fit the budget get 429.

**Test.** `OffloadingTest`.

**Cost.** As for N30. A history is still read whole, on each of the store's read threads, before a budget applies.
