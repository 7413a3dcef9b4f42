# K51: tasks that crash or stall their worker

Found by the audit of the promises. [crashing-tasks.md](../crashing-tasks.md) has the design.

## A change of leader reset the count

- **Symptom.** After a handover or an election, a crashing task started again from zero, and crashed five or six more workers.
- **Cause.** Only the leader's memory held the counts.
- **Fix.** A leader adds each count above zero to its next log entry. Every replica keeps these in `SuspectTasks` until the task's
  next update, and continues them when it leads. They change no replicated state, so older replicas ignore the field and no format is raised.
- **Test.** `WorkerLossCountTest.followerContinuesTheCountAsLeader` and the two tests after it.
- **Cost.** Two small records in the log for each suspect and loss.
- **Open.** A server that has restarted or installed a snapshot since lacks the count: `countSurvivesARestartOfTheNextLeader` is expected to fail.
  Storing it needs a new state format. A first loss that coincides with the leader's is not counted, since that would take a log record for every load.

## Spinning tasks stalled a worker

- **Symptom.** On Java 21 to 23, as many spinning tasks as cores stopped all others. The test showed the same on Java 25 if tasks were already queued.
- **Cause.** The scheduler's MBean exists only from Java 24. And a higher parallelism starts no thread: `ForkJoinPool` signals only for a submission to a nearly empty queue.
- **Fix.** `CarrierPool` gets the pool from a carrier thread and sets its parallelism directly. While every carrier is occupied and work is queued,
  a temporary thread runs that backlog through `awaitQuiescence`.
- **Failed attempt.** The parallelism alone passed on Java 25 with one queued task, and still stalled on Java 21.
- **Test.** `CarrierPoolTest`, which runs without the MBean. Its program was also run on Java 21 and 25: it hung on both with the released SDK, and ends with this one.
  Java 22 and 23 were not run.
- **Cost.** One thread dump at the first occupied carrier. The carrier is recognized by its class name.

## Five or six crashes, and correct tasks among the suspended

Open: `WorkerLossCountTest.lossThatANewTaskMayHaveCausedDoesNotSuspendASuspect` is expected to fail.

A lost worker sends nothing, so the leader sees the same messages whether a task called `Runtime.halt`, another task did, or the machine was
switched off while that task ran. Any rule that suspends the first after a finite number of losses therefore suspends a correct task after
the same losses with another cause. Fewer crashes make that likelier, or make correct suspects wait for minutes. Stopping all other code during
a last run would exclude other tasks but not the machine, and would stall the worker for up to `setCodeTimeout`; it was not built.
