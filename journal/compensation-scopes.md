# Scopes, and compensations that do not hold each other

## Problem

Code that unwound one leg by its own effects refunded it again when a later leg failed. One declined void held two other voids and four releases, and only `terminate` ended the task.

## Scopes

A scope runs the same `compensate:NAME` steps as a failure does, so the history's link from an attempt to its step already prevents a second one. The server knows no scopes.

| What `compensate()` does after a decline | Result |
|---|---|
| Throws | One declined void fails and refunds the whole booking. |
| Waits for an operator | It holds the other scopes. |
| **Returns false, and the task's end waits** | The result is a step, so a retry or a skip does not change the replay. |

A waiting task drops its compensations and is replayed when it needs them. That would be one replay for each scope, so a scope's are kept. On loopback, a task that
compensated every second scope and then failed took 0.58 s with 20 scopes, 3.9 s with 200 and 35 s with 2,000, in one run each. No request had a second key.

## Order

| After an unknown outcome | Result |
|---|---|
| Wait, as 0.1.0 did | One provider holds all others until an operator acts. |
| Start all compensations together | It loses the order in the usual case. |
| Go on at once | Every takeover would reorder compensations that a resend settles in a second. |
| **Go on after 10 s** | The server's timer and event need no further step, and survive a takeover. Each unresolved compensation adds its 10 s. |

One delay for the whole task was considered and rejected. The first deferral gives up the order only for that compensation, and a later refund should still precede the release of its seat
if a resend settles it in a second. The sum is bounded: `CompensationProgressTest` shows 30 s for three. A provider that is down costs 70 s for each, because an unsent call is listed only after 60 s.

## Skip

Apply cannot read a history, so the request is planned from it and applies only at the same event count, as a reset does. It starts a new generation, which rejects an attempt that a retry
has built but not saved. A skip retries no other compensation, because the operator may have done those by hand too.

A worker of protocol 3 would take the resumption for a retry and refund again, so the leader refuses its updates of such a task.
The simulation found that an unsent attempt which a reset had discarded counted as failed, and could be skipped.

After a region's loss, 15 of 150 bookings had a declined void. Their other compensations ran, and a skip ended each. One took 147 ms over HTTP with 50 ms between regions.
