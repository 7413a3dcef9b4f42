# N16: a superseded worker ran a local step

- **Found by** the SDK tester.
- **Symptom.** A worker resumed after SIGSTOP and ran a local step of a task that another worker had completed.
- **Cause.** It read a notification that had waited in its socket, and started the step before it read that its session had ended.
- **Fix.** A local step starts only once the server has answered a recent WebSocket ping. The end of the session precedes that
  answer in the stream. Concurrent steps share a ping, and an answer counts for 500 ms.
- **Test.** `LocalStepSessionTest.startsNoLocalStepInASessionThatTheServerNoLongerAnswers`.
- **Cost.** One round trip before a local step, unless another step of the session has just paid it.
- **Limits.** The answer comes from one server, not from a quorum, so a server that has lost its leadership without knowing it still gives it.

## A pause during the step

Open: `ExecutionTest.localStepThatPausesWritesNothingAfterItsRevocation` is expected to fail. No fix in Baton is possible:

1. A local step's write is the user's code, and reaches its target without passing through Baton. The process can stop between the SDK's last
   check and that write, and the write is then its next action. A later check or an interrupt comes too late.
2. So the write is late unless the task does not continue elsewhere before that worker is known to be dead.
3. A server cannot tell a paused or isolated worker from a dead one. Waiting would stop its tasks for as long as a lost region stays away, which breaks P6.

Only the target can refuse the write, by a condition or a unique key. A write that must happen at most once belongs in an effect.
