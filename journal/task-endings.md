Not shipped: this describes the code of commit 86bc872. The fixes that were taken from it have their own files, named by bug ID.

# How a task ends, and why it can always be compensated

## The problem

Compensations are closures that a replay registers, and they ran only when the code threw `TaskFailedException` or
`TaskCancelledException`. The code learns of a cancellation only from an interrupted step. So everything that stopped the code
before such a step also made the compensations unreachable, and cancel with retry ended in the same suspension:

- a signal or reply of another type, any other exception, a failing local step, an oversized result;
- a request that the leader refuses (a path over 6 KiB, an unknown provider);
- the step limit and the history limit, which also refused the compensations themselves.

Four related faults: two compensations could have one name, a task could complete with a dropped effect, a terminated task went on
resending, and a plan at the history limit saved no reply bodies but went on sending effects whose compensations needed them.

## A cancelled task whose code cannot continue

| Option | Verdict |
|---|---|
| Skip validation and limits for steps of a cancelled task | Covers refused requests only. The history would hold invalid requests, or replay could not compare them. |
| The worker compensates when it catches a defect and has seen the cancellation | A running execution is not told of a cancellation, and the watchdog and the leader suspend tasks too. |
| Journal each compensation's request with its effect | Needs no code at all, but builds and stores a request for every effect, although few are ever sent. Live tasks have none. |
| **Apply turns the suspension into `compensating`** | Chosen. Every suspension passes through it, and it decides the race with the cancellation in log order. |

The replay of a compensating task then ends at the first step that is not recorded, or at any exception, once all recorded steps are
matched. Every compensation is registered by then. A replay mismatch still suspends, because the set would be incomplete.

The first design converted every suspension. That would skip a cancellation handler whose local step fails once, without an operator
seeing it. So a suspension by the worker is converted only in a task that has been retried. A refusal by the server is converted at once,
because a cancelled task would not have sent that step. A cancellation alone does not resume a suspended task: a client could
otherwise restart code that crashes workers.

## Completion after a cancellation

The worker sends a detached effect and `completed` in one update, so only apply can see that the effect is dropped. Sending it anyway would
send an effect after an acknowledged cancellation. The task compensates instead. An open effect counts as well, since it is dropped if its attempt
turns out not to have applied. Interrupted sleeps and signal waits do not count: the loser of `awaitAny` is interrupted too.

## Names

`compensate:seat#2` was both the retry for `seat` and the first attempt for `seat#2`. The replay's map by name lost one of the two and sent it
again under a new key. Escaping `#` would rename steps of live tasks, and refusing it would break `awaitSignal`'s own names. A compensation now
records the effect that it reverses, and takes the next free number. In a history without that field the link follows from the order:
a failed attempt was followed only by its own retry.

## The history limit

Reserving 2 MiB for each open effect's reply would limit a task to 32 parallel effects. Instead replies may exceed the limit by 32 MiB, and
no step is admitted above the limit. A sequential task therefore never loses a body. Parallel effects whose replies overshoot by more than 32 MiB still
do, and their compensations are reported as failed while the others run.

## A compensation that fails

A declined compensation defers the rest, because the order can matter and the cause is at the provider. One that cannot be built or sent does not: a plan
cannot be corrected, so the rest would wait forever. Since 0.2.0, [neither does a declined one](compensation-scopes.md).

## Termination

A terminated task gets no further permit, its unused permits are revoked, and a new leader accepts the command only after earlier send leases have expired.
Status queries continue.
