This design ships, except that the `Callable` form has no retries, and that a local step is now [an open effect](local-effects.md), which replaces the empty first step and the failure after the last attempt. Its runs were made on commit 86bc872.

# Local steps that fail, and other additions to task code

## The problem

A local step's exception was not journaled, so it could only suspend the task. One transient `SQLException` stopped a booking that held a room.
The step had no key to pass to a database or a client library, and no compensation.

## Retries

| Option | Verdict |
|---|---|
| Loop on the worker, and journal only the end | A takeover resets the count, so it is unbounded. The backoff holds memory and runs into the code timeout. |
| A step that stays open, with attempts counted by the server | A second kind of open step in apply, the timers and the listings. |
| **Each retried attempt is a failed local step and a sleep** | Chosen. Apply learns one flag. It costs two steps for each retry, and none without a failure. |

The last attempt has the step's own name, and the earlier ones have generated names. So a history of the previous release replays under either form,
and a replay asks the history, not the policy, whether an attempt was retried. The attempt number precedes the name (`baton:attempt-2:a`), because
`a#2` can be another step's name.

The backoff is uninterruptible. An attempt that threw may have applied, so a cancellation that ended the retries would leave a charge without its refund.

The exception's message is the step's value, so it is hidden and deleted like any payload. The task's reason has only its type.

A catchable failure conflicts with the rule that a defect must not cancel every booking. Three exception types that no outage causes still suspend.
The `Callable` form was documented to suspend, and still does so at once. 86bc872 first retried its checked exceptions. That was not taken over: the code has no key,
so a call that timed out would be repeated nine times by an upgrade alone, and a worker of 0.1.0 cannot replay a retried attempt.

## The key

A journaled random value would cost a commit before the first attempt, and would change after a reset. The key is a hash of the task's ID, instance and start time
and of the step's name. A new task's notification lacked the start time, so it now carries it. Worker protocol 4 keeps a new worker from a server that
would omit it, or save a failure as a success. A retried local compensation keeps its key, unlike an effect: its failure does not show that it had no effect.

## Three ways to lose a compensation

All were found by reading the code, not by a failing test.

- A server cancels a task without steps at once. A first local step could then write, and never be recorded. An empty step now commits before it.
  A replay knows it by its `uninterruptible` flag, since task code of 0.1.0 may have used its name.
- A suspension drops the unsent steps, which included a local step directly before the defect. After cancel and retry it was not compensated. A step with a compensation is now sent at once.
- A reset could discard such a step, which a cancelled task might not reach again. It is now refused, as for an effect.

A task's first step selects its value mapping even after a reset has discarded it. Flagging the next step instead would let a reset change the mapping of the task's input.

## Superseding a compensation

`dropCompensation` after a capture is wrong if the code fails between the capture's start and that call: both the refund and the void would run. `withSupersededStep` is
evaluated when the compensations run, after the capture's outcome is known. The imperative calls remain for reasons that are not effects.

## Steps after a cancellation

The example's first handler missed a cancellation during the ticket's issue. The code started a detached email and returned, so no step threw, and apply
turned the completion into a compensation. Letting `detach` throw would change released code. The example ends with a sleep of zero and an uninterruptible email instead.

## Labels and headers

A label as a step would need `getVersion` in every deployment that adds one. It is a field of the update instead. A replay sends only the labels after the last recorded
step, so a replay that fails cannot restore an earlier value. Labels are stored in the task's header, since its progress is rewritten at every step.

Saving all reply headers except a deny list would add to every reply, and journal any secret that the list missed. A request names its headers instead.

## Runs of the extended booking fault test

All on 2 shared cores, beside other builds.

| Load average | Result |
|---|---|
| 12 to 31 | Failed before the crash: the replaced worker connected after about 45 s, when 480 bookings had been started. Leaders changed throughout. |
| 24 to 31 | The same. One event loop was blocked for 4.3 s. |
