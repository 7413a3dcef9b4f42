# Tasks that crash or stall their worker

**Problem.** Takeover moves all of a lost worker's tasks, including the one that crashed it, which then crashes every other
worker in turn. It must be identified without a quorum write before each run of task code.

| Option | Assessment (only the last was built) |
|---|---|
| A memory-mapped file of the running tasks | Lost with a container, and invisible to the next owner |
| A journaled marker step before each replay | A write for each woken task at takeover, and foreign steps in a plan's status |
| Suspect every task that was woken and did not answer | A second failure in a takeover makes 130,000 suspects, too many to run one at a time |
| Suspect every task that was loaded and did not answer | Loads are limited to 256 a session, which limits the suspects |

The leader notes each load until an update follows. If that worker is gone at the next load, the task is a suspect. A worker
runs a suspect only after an `isolated_load`, whose reply shows that the leader knows which ones are running.

## One suspect at a time

The first design ran all suspects one at a time, and suspended a task after two crashes in isolation.

**Result.** One run on three regions with one worker each, restarted on exit, on 2 shared cores: one task among 201 called
`Runtime.halt`. It crashed four workers and was suspended 11.6 s after the first crash. The other 200 completed.

**Too many suspects.** The limit on loads later became 32 MiB, or up to 2,048 loads. At peak, two typed workers lost their leases to full collections of over 2 s.
Some tasks were then still idle after 21 s, when the run ended, and one load at a time answered ever older notifications. Across regions, 2,048 suspects would take two minutes.
If a lost worker left more than eight loads of a shard unanswered, each was then excused once. The audit found that this only moved the problem to the second loss.

## Group testing

The leader now only counts a task's worker losses, and each loss divides the number of such tasks that a worker runs at once.
That number also bounds the tasks that can reach the next count. So the divisor, not the number of losses, sets the time to clear them.

These are computed for a worker with three sessions, which leaves at most 6,144 loads, and a round trip of 80 ms:

| Concurrency after 1, 2, ... losses | Longest stage | Crashes until suspension |
|---|---|---|
| 1, 1 | 492 s | 4 |
| 64, 1, 1 | 7.7 s | 5 |
| **256, 16, 1, 1** | 1.9 s | 6 |
| Halving from 1,024 | 0.5 s | 14 |

- The lowest counts run first, so correct tasks are cleared before the likely cause crashes the worker again.
- A run gives up its permits after 1 s, or slow local steps would delay all suspects. Such a step then shares every crash of the real cause.
  So the last run has no timeout, and waits until no other suspect runs.
- The next suspect waits 400 to 600 ms after a last run. Its crash could otherwise destroy the unsent update that clears its predecessor.
- The reply to a suspect's first request has no events. Before, each suspect's history was read and sent twice.

Single runs on two shared cores:

| Test | Excused once | Group testing |
|---|---|---|
| `successive-worker-crashes`: three kills in 1 s, and one worker restarts | Takeover in 21.1 s | 5.6 s with the worker's start; 520 tasks had one loss, and 14 had two |
| The same without the third kill | Not run | No stall; 54 tasks had one loss, and one had two |
| One of 1,001 simultaneous local steps calls `Runtime.halt`; ten take 4 s and the others 300 ms | Not run | Suspended after six crashes and 23.7 s; the other 1,000 completed |

In the last test two correct tasks reached a count of four, and completed in their last run.

**Limits.** [K51](bugs/K51.md) carries the counts to the next leader. A steady supply of new crashing tasks keeps crashing workers, and can
get a correct task suspended, which a retry undoes. Local steps that outlast the interval between losses escape the bound on each count:
they restart at 16 a second after two losses, and at one a second after three.

## Spinning

Virtual threads are not preempted, so as many spinning tasks as cores stop all others, while the session's platform threads
keep the lease alive. A custom scheduler needs JDK internals, and exiting the process would punish every task for one slow
computation. A watchdog instead adds one carrier thread for each occupied one, as [K51](bugs/K51.md) describes, and
suspends the task after a minute. It counts its own ticks, so a paused process suspends nothing.
