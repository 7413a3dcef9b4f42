Not shipped: this describes the code of commit 86bc872. The fixes that were taken from it have their own files, named by bug ID.

# Isolation between the tasks that call one provider

## Problem

One task with 500 failing `runQuery` steps held other tasks' calls to that provider for over 20 s. Two mechanisms combined:

1. The circuit breaker counted requests. Twenty failures of one task opened it for all, and that task's retries kept it open, at 10 calls a second.
2. Each shard has one FIFO queue for each provider, and a new call may not overtake it. 500 retries at 10 a second are 50 s.

Reading the other limits found the same fault in each. One task could hold every open-call slot, all 256 MiB of requests, the whole queue of a
rate limit and the whole status-query budget, and one 429 suspended every task for up to 60 s. `TaskIsolationTest` and `CallFairnessTest`
showed each of these before the change. The send window was not involved: it only counts what was sent.

## Options

None but the last was built.

| Option | Finding |
|---|---|
| A breaker for each path, or one for queries and one for effects | Paths contain IDs, and one task still delays the others in its class. |
| Only count distinct tasks in the breaker | A provider that is down, with one large task, then gets 500 retries every 2 to 3 s. |
| Only a fair queue | The breaker still limits all tasks to 10 calls a second, and shards compete for them in a fixed order. |
| Limits for each task, and a fair queue | Chosen. |

## Design

- Each task has a breaker of its own. The provider's breaker counts one start and one failure a second for each task, so it needs at least ten failing
  tasks. An ordinary task makes a call every 13 s, so an outage opens it as before. While it is open, a task gets one probe a second until one succeeds.
- A task may hold three quarters of what other tasks leave of a limit. A fixed fraction of the limit would let two tasks fill it. Half would halve
  the throughput of a lone task for no gain, because the others need only one free slot.
- A 429 suspends its task. A 429 for a second task during that time suspends all, which costs a rate-limited provider one more request.
- A shard serves tasks round-robin, and skips a task that the gateway throttles. It asks again every 25 ms on average.

On a simulated clock (`RequestLimiterTest`), a task that fails constantly gets 10 calls a second, and no other request is refused.

Not covered: many tasks of one client. They are indistinguishable from an outage of the provider.
