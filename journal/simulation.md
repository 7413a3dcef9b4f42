# The simulation runs the core on a model of Raft

**Problem.** The Raft library's threads and clocks cannot be injected. A single global list in place of
the log would be simple, but could not show a forgotten vote or acknowledgement, which is what the
rejoin rules are for.

**Decision.** `ModelRaft` is a 200-line Raft with messages, unsynced tails and no pre-vote or
check-quorum, so stale leaders live longer than in the product. `Shard` and `RejoinProtocol` are the
real code. The worker, gateway and ReadIndex are models. Each seed enables a random subset of the fault
kinds, so that one kind cannot always mask another.

**Findings.**

| Seed | Finding | Cause |
|---|---|---|
| 0, 253 | A task stalled after a local step | The model worker, which dropped a result or a history |
| 250 | A cancelled task without steps | The checker did not know that such a task ends at once |
| 892 | An effect saved as `not_applied` had been declined | **The core.** A late decline of attempt 2 arrived while attempt 3 was open, so it was not final, and was dropped. Attempt 3 was never sent. The decline is now kept, and becomes final when no attempt is uncertain |

Found by reasoning before the first run: a leader that steps down reports its uncommitted permits as
not sent. If such a permit was never committed, the next leader grants the same attempt number, and
the old report would have cleared an attempt that was sent. Reports therefore name the permit's term
(`FencingTest.reportForAnUncommittedPermitDoesNotClearALaterLeadersAttempt`).
