This ships. Unlike in commit 86bc872, on which the figures were measured, a bulk retry and a reset carry the request ID of `Baton-Request-Id`, and plan histories are never compacted.

# Bulk actions, reset and personal data

## Bulk actions

A deployment that throws suspends every task that reaches the defect, and each needed its own request.

| Option | Verdict |
|---|---|
| One command for each shard, with the filter | Apply would scan and change thousands of tasks in one entry, on every replica. No preview and no rate. |
| A job that a server runs | Needs replicated job state, an owner, a listing and a cancellation, only to survive an interruption. |
| **Stateless pages, with the filter as each command's condition** | Chosen. A changed task no longer matches, so the tasks themselves record the progress. |

The condition matters for "terminate all suspended": between the listing and the command, another operator may have retried the task. The command
line sends the IDs of its preview, so a task that starts to match after the confirmation is not affected either.

A change of version revokes the task's ownership group, which restarts its other executions. In listing order a batch of 500 spreads over all
shards, so the command line sorts by slot, and each group is revoked by few batches. That follows from the code, and was not measured.

`benchmarks/bad-deployment/run`, with all processes on 2 cores that other builds shared. Each run ended with 10,000 completed tasks and 20,000 distinct requests.

| Load average | Alert, from the first start | Command returned | All completed | Note |
|---|---|---|---|---|
| 25 to 38 | 44 s, of the 85 s that the starts took | 33 s | 46 s | Leaders changed throughout. 407 commands were unconfirmed, and were skipped when they were repeated. |
| 6 to 24 | 52 s, of 100 s | 16 s | 22 s | |
| 13 at the start | 16 s, of 28 s | 11 s | 12 s | With the new history files. The limit of 1,000 tasks a second accounts for 10 s. |

## Reset

| Option | Verdict |
|---|---|
| Truncate the history | Breaks P4, and every cache and stream that relies on events never changing. |
| Start a new task from a prefix | New effect keys, and another instance behind one ID. |
| Discard around sent effects, which replay must match again by name | A sent request is built from earlier results. Once a generated UUID before it is discarded, the request can never match, and the effect cannot be compensated. |
| **Discard only a suffix without a sent effect, by appending an event** | Chosen. Whatever was sent keeps its whole prefix. |

"Sent" is "has had a permit". An attempt that was certainly not applied could be discarded safely, but an operator's `not_applied` can be wrong, and the rule would need cases.

Apply cannot read the history, and tasks of the previous release have no record of their last sent effect. So the API server checks the completed steps,
and the command names the event count that it saw. That is not enough alone: a permit adds no event, so apply checks the open steps. The simulation races the two.
Without the check of open steps 7 of 25 seeds fail, and without that of completed steps 15 of 25.

Three cases were found by reading:

- A compact plan history replaces the bodies of scheduled steps by placeholders. A discarded step would have been sent with one. Such a history is not compacted.
- After a data loss, an effect is recognized by its name and index. A reset shifts indexes, so it is refused.
- A consumed signal would vanish. Queueing it again would repeat the suspension when its value was the cause, so the operator must ask for it to be discarded.

An effect that timed out without an attempt can still get a success from an operator or a webhook, which is listed as a conflict. Such an effect is not discarded either.

## Deleting payloads

Rewriting events without their payloads would keep the status, but replicas copy histories on the assumption that events never change. The deletion is an early
expiry instead. The task's key in the expiry queue holds a log time that the task does not store, so the key stays, and later queues the ID as usual.
An outcome that a gateway may still contradict stays until then, as after an expiry. It holds no payload.
A marker tells a replica that catches up to drop a copy of the history that was in flight.

## The observer

`include_payloads=false` was not enough: it shows paths and reasons, and the effect's evidence has no such option. Hiding fields in each document fails open
whenever a field is added; reply headers were added while this was written. The observer's endpoints therefore read through a router that keeps only listed text fields.
Labels stay visible, because support staff find a booking by them.

## The proxy

Netty's `HttpProxyHandler` passes on the bytes that follow the proxy's reply before it completes `connectFuture()`. The first version waited for that future, and lost
an HTTP/2 server's preface if it arrived in the same read. It now starts on `ProxyConnectionEvent`.
