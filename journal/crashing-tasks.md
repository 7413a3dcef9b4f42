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
runs suspects one at a time, each after an `isolated_load`, whose reply shows that the leader knows which one is running.
After two crashes in isolation, the next worker suspends the task without running it. One would save a crash, but would
suspend a correct task whenever another task crashes the worker at that moment.

**Result.** One run on three regions with one worker each, restarted on exit, on 2 shared cores: one task among 201 called
`Runtime.halt`. It crashed four workers and was suspended 11.6 s after the first crash. The other 200 completed.

**Too many suspects.** The limit on loads later became 32 MiB, or up to 2,048 loads. At peak, two typed workers lost their leases to full collections of over 2 s.
Some tasks were then still idle after 21 s, when the run ended, and one load at a time answered ever older notifications. Across regions, 2,048 suspects would take two minutes.
If a lost worker leaves more than eight loads of a shard unanswered, each is now excused once. A crashing task among them costs one more crash, and that many suspects are possible only after it.

**Limits.** The evidence is local to a leader's term. A steady supply of new crashing tasks keeps crashing workers, and can
get a correct task suspended, which a retry undoes.

## Spinning

Virtual threads are not preempted, so as many spinning tasks as cores stop all others, while the session's platform threads
keep the lease alive. A custom scheduler needs JDK internals, and exiting the process would punish every task for one slow
computation. A watchdog instead adds one carrier thread for each occupied one, through the scheduler's MBean (Java 24), and
suspends the task after a minute. It counts its own ticks, so a paused process suspends nothing.
