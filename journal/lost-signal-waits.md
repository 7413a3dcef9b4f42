# A signal wait that lost `awaitAny`

## Problem

A user waited with `awaitAny(confirm, change)`, confirmed, and then sent a change. The losing wait was still open and consumed it: the sender got 201, the status showed a
`succeeded` step, and no code read the value. A loop around `awaitAny` lost every signal that went to a former round's loser. `LostWaitTest` failed in 16 of 20 cases.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Withdraw every loser at `awaitAny`, and start it anew when the code awaits it | A loop that awaits the remaining ones of n waits needs n²/2 steps, so about 140 waits exceed the step limit. Their timeouts would restart. |
| Keep the loser open, but let it consume nothing until it is awaited again | With `awaitAny(approval, deadline)` after a slow step, the deadline would win although the approval had arrived first. 0.1.0 promises the history's order. |
| Let the SDK pass the loser's value to the later wait | The status would stay wrong, and a passed value would overtake older signals of other names. |
| **Withdraw the loser only when the code starts another wait for its signal, or finishes** | Chosen. Until then it behaves as in 0.1.0. |

## Design

- The withdrawal is part of the update that schedules the later wait. Apply never reads a history, so the worker sends back the value that the loser has consumed.
- A signal's result now has the sequence of its arrival, by which it is queued again. Without that, `confirm` overtakes a change that was sent before it.
- If the loser completes while its withdrawal is on the way, the update is rejected and the task replays, as after a wrong speculation.
- A recorded wait withdraws nothing, so histories of 0.1.0 keep their results.
- A replay knows every withdrawal from its start. It renews a wait inside a recorded `awaitAny` only if the renewal's step precedes that one.

## Costs and limits

- Code that starts a second wait for a signal *before* it reads the loser now gives the first signal to the second wait.
- The race above costs one replay. A task that receives signals of several names within one commit latency of each round pays that often. It was not measured.
- Until the withdrawal, the status shows the loser as `succeeded`.
- The sender still gets 201, because a later wait may come. A refusal needs a request that the task answers.

The simulation's tasks have such a wait, and `SINGLE_SIGNAL_DELIVERY` checks it. A run must queue at least one signal again.
