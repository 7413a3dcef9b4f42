# K27: One task's failures held other tasks' calls

- **Found by:** the stress tester.
- **Symptom:** 500 failing queries of one task delayed all calls to that provider for over 20 s.
- **Cause:** The circuit breaker counted requests, and each shard had one FIFO queue for each provider. The other limits had the same fault.
- **Fix:** Each task has its own breaker, and the provider's counts one failure a second for each task. A task may hold three quarters of what others leave of a limit. Shards serve tasks round-robin and skip throttled ones.
- **Tests:** `CallFairnessTest`, which failed before. `TaskIsolationTest` and `RequestLimiterTest` need the new task parameter. All seven cases of `TaskIsolationTest` fail once the limits and breakers of single tasks are disabled.
- **Cost:** A lone task cannot use a whole concurrency limit. A 429 with `Retry-After` still suspends all tasks; see [T-retry-after](T-retry-after.md).
