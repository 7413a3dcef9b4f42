# Local steps as effects

## Problem

A local step was recorded only after it had run. So it started after a saved cancellation, and "cancel, then retry" charged five of five suspended bookings.
A charge whose attempts timed out failed its task, and was neither refunded nor listed. A worker behind a network cut overwrote a finished task's row.

## The intent

| Option | Result |
|---|---|
| A sleep of zero before each step | Stops the first attempt, at two commits. A lost attempt still leaves no trace. |
| A new kind of open step | Listing, resolution, conflicts, resend and reset would each need a second case. |
| **An effect with a flag, which its worker runs** | Those work unchanged. The key that the code receives is the effect key. |

Each attempt needs a committed permit, so a new owner knows every attempt that may have run, and one allowed attempt means at most once. The price is that an attempt whose
worker died between the permit and the code is unknown too. Backoffs stay sleeps, linked to the effect by index, so a replay does not match them by name.

The request for a permit is an update, and any update used to reset the count of [crashed workers](crashing-tasks.md). A step that crashes its worker would have done so forever.
Such an update now resets nothing.

## Cost

Three servers and three workers on three cores, 50 ms between regions. Milliseconds from a task's start to its end: the median and range of 7 concurrent tasks, in one run of each build.

| Task | Before | With the intent | `computeValue` |
|---|---|---|---|
| 1 local step | 136 (127 to 152) | 193 (185 to 200) | 128 (128 to 136) |
| 20 local steps | 1,407 (1,344 to 1,424) | 1,416 (1,368 to 1,440) | 128 (123 to 137) |
| 1 effect and 1 local step | 272 (263 to 296) | 264 (256 to 303) | |
| 20 such pairs | 2,633 (2,608 to 2,696) | 2,736 (2,704 to 2,752) | |

A local step already waited for the preceding result's commit, and the intent shares that round trip. Only a task's first step pays another. Without the delay, 2,000 local steps
took 16.8 s and 2,000 computed values 0.07 s. CPU time was not measured.

## The form without a key

| Question | Decision |
|---|---|
| Does it save an intent? | Yes. Nothing tells a charge from a computation, so the cheap form got the new name. A recorded step of 0.1.0 matches either. |
| Does it run again after a lost worker? | Yes, as documented in 0.1.0. Otherwise every takeover would leave database writes to an operator. |
| Does a cancelled task wait for its unknown outcome? | No. It has no compensation, so the task releases its holds and the step stays listed. A marker step keeps a later outcome from changing the replay. |
| Does it run in a cancellation handler? | Only in `runUninterruptibly`. At first it did run there, because in 0.1.0 a handler was the only way to reverse a local step. But `catch (RuntimeException e)` around an optional step then charged a cancelled booking, and nothing tells that code from a handler. The opt-in costs an upgrade step. Interruptibility is not compared on replay, so recorded handlers match with or without it. |

A step with a compensation is retried after a cancellation, as an effect is resent to a provider that deduplicates. It may then apply and be reversed.

## After a data loss

**Wrong guess: that local steps need no hold, because their keys do not depend on the step's index.** The form without a key has none, and `withMaxAttempts(1)` is for systems that do not deduplicate.
Both repeated what the lost writes had run. A local step now gets the lost attempt that an effect gets, and no permit while it has it. So resolution, resend and release work unchanged.

| Question | Decision |
|---|---|
| Is the lost attempt number 1? | No, the step has 0 attempts. Otherwise confirming the disks would leave a step with one allowed attempt listed, although it never ran. |
| How does the worker tell a hold from a cancellation? | By `LocalPermit.held`. A denial alone made it abandon the step and cancel the task. |
| And a step that follows a cancellation? | It is listed, because in the lost writes it may have preceded the cancellation. |

The first version could not be released: a worker reports a wait only with another update, and a denial left none. All 11 cases of `LocalDataLossTest` failed before.

## A late success

`LateLocalStepTest` saves `not_applied` for a running attempt that then succeeds, and for one whose success is reported after its task has failed. Both were compensated once, without a change to the product.

## Stale workers

Interrupting at the session's end would be too late: a worker gives up a session after 3 s, and its task had finished elsewhere after 2.3 to 2.8 s. It now interrupts after 1.5 s of silence,
the length of its lease, and replays the task if the session survives. No interrupt precedes the first instruction after a pause, so only the epoch fences that case.
A lease check before the write would leave the same gap, between the check and the write. `LateLocalStepTest.ownerEpochFencesTheWriteOfAFormerOwner` shows the fence.

## A region's loss

Of 150 bookings with a charge of 3 s, one attempt and a status query, none was charged twice when a region was killed. 149 were charged and refunded. The other had a permit but had not
charged, and stayed listed as `worker_lost`. Three local refunds, which had the default policy, ran a second time under their keys.
