# N39: A slow peer blocked every rejoin

The replication tester rebooted a server while one peer's syncs took 2 s. It had not rejoined after 75 s.

**Cause.** Each position query waited 1 s for the sync of the newest entry. Under load that entry was always new.

**Fix.** A repeated query of one round waits for the same entry as the first. Queries for log retention and moves do not wait, because they need only
synced state.

**Test.** `RejoinTest.rejoinsUnderLoadWhilePeerSyncsSlowly` timed out before the fix.

**Cost.** None.

Rejected by reasoning: a longer timeout, which each unreachable former voter would add to every round.
