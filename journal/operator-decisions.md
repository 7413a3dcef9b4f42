# Resend, the wait before it, and release after a data loss

## Problem

After a region's loss, 19 of 46 unresolved calls had never arrived. `not_applied` was the only decision, and it failed and refunded 17 paid bookings. It was also accepted while the call could
still arrive ([K46](bugs/K46.md)). After an accepted loss, a surviving task could never send again, and the cluster was reported as healthy.

## Resend

The command names the latest attempt and removes the uncertain attempts, so the ordinary permit rules send the call. The step remembers that attempt number, which makes a repeat harmless
without a request ID. A success of both the dismissed attempt and the new one is listed as `duplicate_success`.

**Wrong guess: that the attempt number identifies the decision.** A data loss adds an uncertain attempt without counting it, so a late repeat dismissed that one too. The simulation showed
it in 12 of 4,000 seeds. A loss now counts the attempt that a pending resend may have made.

The bulk form takes keys and no filter. A filter would select calls that did arrive, and each of those would be applied twice.

## The wait

| Option | Result |
|---|---|
| Wall clock | A clock that is ahead ends the wait early. |
| The leader's monotonic clock, from its election | Safe, but each handover starts the wait again, and followers cannot list the deadline. |
| **Log time, saved with the step** | It never gains on real time, and survives elections. It is written only when an attempt becomes unknown, so a call that succeeds pays nothing. |
| Always require a declaration that the sender is off | Covers a frozen sender, but an operator who cannot reach an isolated region could decide nothing, or would declare it falsely. |

A former leader starts no call after its lease, writes for at most `request_timeout`, and [its kernel retransmits](kernel-timeout.md) for at most 11 s. The margin is 10%.
A killed sender's sockets are reset at once, but it looks like an isolated one, so only `sender_off` shortens its wait. That flag does not override a sender's own reports.

No clock bounds a frozen sender or a proxy, so a late success is still possible.

## A late success

Only the task's code can build the compensation, so a task that has failed or was cancelled returns to `compensating`.

**Wrong guess: that an archived task can be made live again.** A replica that is catching up may lack a finished history, and a live task must have its own.
The task instead stays live for an hour after the decision, or for the history retention if that is shorter. Its retention starts after that. A later success is only listed.

## Release

Baton cannot know which effects the lost writes sent, so a release is the operator's statement. It is narrowed wherever Baton has evidence:

- Effects that are already listed stay listed. They are the likeliest to have been sent.
- If one of them turns out to be applied, the task is held again, because its next effect was probably sent too.
- A task whose code has not reached its next step is not released, because nobody has seen that step.

Sending to providers that deduplicate without a release was rejected again: the lost writes may have used another key.

## The empty reason

An effect that had waited for over 60 s stayed listed when `confirm-disks` removed its reason, because the default reason was set only on becoming listed. It is now set whenever it is missing.

## Tests

`OperatorDecisionTest`, `OperatorActionTest` and `EffectResendTest`. The simulation's operator decides during faults, from the provider's records alone, so `AT_MOST_ONCE` and `TRUE_OUTCOME` check the wait.
`SINGLE_RESEND` and `HOLD_UNTIL_RELEASE` are new. Its data losses hold tasks but lose no write.

## Measurements

Three servers with six shards, a worker and a provider shared four cores on loopback. Each figure is one run of the command, with its preview and the JVM's start.

| Command | 10 | 10,000 |
|---|---|---|
| `effect resend @FILE --yes` | 0.7 s | 7.2 s, and every task had finished 0.4 s later |
| `task release-all --yes` | 0.6 s | 10.5 s, at the bulk limit of 1,000 tasks a second |

After a server was killed with 20 calls that had not arrived, the decisions were refused for 46.7 s, or not at all with `--sender-off`. Each of the run's 30,202 calls was applied once.
