# An outcome and the next intent share a round trip

**Problem.** Committing an outcome, then running the task, then committing the next intent costs two
quorum round trips. The target for call delay is 1.25.

**Options, compared on paper.**

1. Each later command names the term and index of the outcome's entry. Apply must then remember which
   recent commands succeeded, in replicated state, for an unbounded time.
2. Turn the dependency around. The outcome's command is marked as speculative. If it does not save
   what the worker was shown, it increments the task's generation, which rejects all later updates of
   that execution.

**Decision: 2**, one integer for each task. It needs the log to have no gaps within a term, which the
Raft library does not promise, since it can refuse one proposal and accept the next. Entries therefore
carry a sequence number, apply skips one that does not follow its predecessor, and a failed proposal
ends the leadership.

The same mechanism covers sleeps, an operator's retry, and a worker that evicts an execution while one
of its updates is in flight.
