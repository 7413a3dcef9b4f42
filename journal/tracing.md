# One trace for a task that outlives its processes

A task runs for up to 40 minutes, on several servers and workers. An OpenTelemetry span lives in one process's memory, and is exported when it ends.

| Option | Result |
|---|---|
| The worker opens a span for each step, as Temporal's interceptors do | Rejected. The worker sees neither attempts nor resends, a plan would need a configured worker, and each replay needs a rule against repeats. |
| Derive the whole trace from the history when the task ends | Rejected. It would be durable, but costs a history read for each task, shows nothing of a booking that is stuck, and the history has no event for a first attempt. Providers' own spans would have no parent. |
| The task's span is the parent of all, with an ID that the start chooses | Rejected. Until the task ends, every span would be an orphan, and the SDK has no supported way to end a span in another process. |
| **The start's span is the parent, and the task saves its context** | Chosen. The field `trace_parent` existed. The process that does something emits its span, so a replay has nothing to suppress. The task's duration is a sibling span, emitted at its end. |

A takeover moves a group and writes nothing for each task, so there is no moment at which a leader visits the tasks. The span is emitted when apply sees a task's first update
with another term or epoch, which it already stored for the [adoption](worker-runtime.md) of waiting tasks. A task that sleeps through a takeover shows it when it wakes.

The worker's default is no tracing, not `GlobalOpenTelemetry.get()`. That call fixes the global instance, so an application that registers its own later would fail.
`getOrNoop` has no such effect, but Spring Boot 4.0 manages the API at 1.55, which lacks it.

A Spring Boot application on 4.0.10 and on 4.2.1 (Protobuf 3 and 4) gave one trace from its HTTP request through the start, a local step and a provider call to the task's end.

## Cost

Single runs of `overload/base`, 7,500 calls/s on two cores a region, on a shared machine:

| Tracing | CPU µs a call | Call delay p99, ms |
|---|---|---|
| Off | 496 | 174 |
| Every task, collector down | 511 | 188 |
| Every task, 740,000 spans received | 469 | 171 |

The cost of tracing every task is below the noise between runs, which is about 8%. When it is off, a call pays for one empty method, and an update for one comparison.
