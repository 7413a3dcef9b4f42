# T-deep-overload: repeated requests take the CPU of a cluster that is far too small (open)

**Found by** `overload/capacity-loss`, which leaves each server and its worker a third of one core. Starts had stopped, but the providers completed 1,466 calls/s instead of the 1,926 of 3a95092a, so [the later changes](../capacity-loss.md) made this case worse.
The clients made 8,500 attempts a second for about 800 requests, and a fifth of the status reads were answered. No promise was violated, and the cluster was normal 12.7 s after the heal.

**Cause.** Once starts have stopped, nothing limits the running tasks, so their excess waits in the shard thread's queue. From about 0.7 s of that delay, signals are refused or time out.
Clients without a retry budget repeat each until it is saved, and the HTTP threads take the CPU that the shard thread lacks.

**Attempts.** [Deferring timers](../capacity-loss.md#deferring-timers-which-was-removed) together with two HTTP threads held 2,129 calls/s, but made calls 20 s late. With one HTTP thread that thread is congested instead.
Not tried: pacing every wake-up in one order, so that signals and sleeps share the wait.

**Test.** `ClosedLoopTest.keepsTheQueueShorterThanARequestTimeoutWhileRunningTasksFarExceedTheCapacity`.
