# Consuming queued signals together

**Problem.** A task that received 300 signals a second consumed 12, and the rest were refused at the limit of 1,000 unconsumed signals. Each wait was committed, then completed from the queue,
and only then could the code schedule the next one: one signal for each quorum round trip.

**Options, compared on paper.**

1. Send the queue to the worker with each notification. The SDK would need the consumption rule too, a history load would have to carry the queue, and workers of protocol 3 would gain nothing.
2. A step that consumes several signals. It changes the API and the history.
3. The leader shows the signal as a [speculative result](speculative-outcomes.md) when it proposes the wait. The nth proposed wait for a name gets the nth queued signal of that name.

**Decision: 3.** The history, the worker protocol and the SDK are unchanged. The command names the signal that was shown, and apply increments the generation if the step did not consume it, as after a cancellation.
In `QueuedSignalTest`, 300 queued signals take one log entry instead of 300. The bound is now the round trip between the leader and its worker, which was not measured on a cluster.

A loop around `awaitAny` still takes a round trip for each signal, because its winner is the result that was committed first.
