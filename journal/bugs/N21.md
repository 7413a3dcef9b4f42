# N21: an event stream ended before the last event

**Found by** the record tester, the API tester and the client tester.

**How it showed.** A stream answered 204 while a detached effect was open, and it ended early at a server that was catching up.

**Cause.** The stream looked only at the task's finish time. Its polls read the local replica, and any failure or other instance there ended it.

**Fix.** A stream ends only if a linearizable read shows a finished task without an open step. A local read that would end it is repeated as a
linearizable one.

**Test.** `EventStreamEndTest`.

**Cost.** One more linearizable read for each stream. The stream of a finished task stays open while one of its effects is unresolved.
