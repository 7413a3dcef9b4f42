# Suspended tasks that continue by themselves

**Problem.** After a rollback, 3,000 bookings stayed suspended. A malformed signal suspended another past its timeout, with four holds open.

## When to retry

| Option | Why not |
|---|---|
| On a timer with backoff | A loop on code that is still bad, with two events and a history load each time |
| When a hash of the class path changes | Misses the rollback of a setting or a flag |
| On a worker that started after the suspension | Misses a canary's removal, and the tasks that bad workers suspend during a rolling rollback |
| **Once on each worker process that has not suspended the task at this step** | Chosen. A restart of bad code costs one replay for each task, and 32 workers end the retries |

The worker marks a suspension as resumable only if deterministic code threw or did not match its history. A local step that threw may have had its effect, and code that spins or
crashes would harm the next worker, so those still wait for an operator, as do updates that the server refused.

Each shard retries at most 50 tasks a second, and none whose worker reports a queueing delay over 100 ms.

One run with three servers, 24 shards and 3,000 tasks on four cores: bad code suspended each task once, and a restart of the same code once more. No further suspension followed within 15 s.
All tasks had completed 6.0 s after the previous code's JVM was launched, and the provider had received each of 6,000 requests once.

## Malformed signals

Skipping a signal that does not map was rejected. If a bad deployment changed the type, it would discard every customer's confirmation for good.
The task is still suspended, but code can catch `InvalidSignalException`, and the timeout of a resumably suspended task retries it, so that it compensates.
A task without a timeout waits for an operator. A cancellation still needs a retry, because scripts and the runbook send both.

## A local step at the timeout

A task that a local step had suspended stayed so past its timeout, with its holds open.

| At the timeout | Result |
|---|---|
| Compensate at once | No local code runs, but the status query and the cancellation handlers are skipped. |
| **Retry once** | A step without a compensation gets no permit, and stays listed. One with a compensation is queried and retried as its policy allows. A second suspension compensates. |

The server needs no mark from the worker: an open local step is the condition. A compensable or uninterruptible step that spins or crashes its worker therefore does so once more.
`computeValue` has no side effects, so its exceptions are now resumable like any other code's. Four cases of `SuspendedTaskTest` failed before.
