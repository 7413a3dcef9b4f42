# When a sleep starts

**Problem.** A sleep counted from the entry that scheduled it. If a takeover delayed the task's code by 1.5 s, the call after a 10 s sleep was 1.5 s
late, ten seconds after the takeover had ended. The stall tables showed it: most late stalls were one call "after sleep". `worker-pause` reported 10.9 s for a takeover of 2.2 s.

| Option | Outcome |
|---|---|
| Count every timer from the task's latest result | Rejected. A sleep that races an effect is a timeout, and would fire before the effect had its time. |
| Count from the entry that saved the result | Rejected. After a handover that entry is itself late. |
| **Count from at most 50 ms after the gateway received the result, if the task only sleeps** | Chosen. The task cannot observe it, because reading the time is a step. An undelayed sleep is unchanged. |

| Scenario, one run each | Before | After |
|---|---|---|
| `worker-pause`, 4 cores | 10.9 s | 2.1 s |
| `rolling-restart`, 6 cores | One call 1,008 ms late | None late |

The first version left out a sleep that is a task's first step. A partition run then had five late calls after sleeps, 13 to 16 s after the fault, so the
task's start now counts as a result. That those calls had this cause is inferred, because their records were not kept.
