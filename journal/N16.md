# N16: a superseded worker ran a local step

- **Found by** the SDK tester.
- **Symptom.** A worker resumed after SIGSTOP and ran a local step of a task that another worker had completed.
- **Cause.** It read a notification that had waited in its socket, and started the step before it read that its session had ended.
- **Fix.** A local step starts only once the server has answered a recent WebSocket ping. The end of the session precedes that
  answer in the stream. Concurrent steps share a ping, and an answer counts for 500 ms.
- **Test.** `LocalStepSessionTest.startsNoLocalStepInASessionThatTheServerNoLongerAnswers`.
- **Cost.** One round trip before a local step, unless another step of the session has just paid it.
- **Limits.** A pause that begins after the check cannot be excluded. The answer comes from one server, not from a quorum, so a
  server that has lost its leadership without knowing it still gives it.
