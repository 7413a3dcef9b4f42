# Older tasks starve younger ones at a provider's limit

**Open.** It came with [the pacing of backlogs](backlog-pacing.md), and has no test in the project yet.

Sixty tasks each made 400 calls in sequence to a provider with `max_calls_per_second: 10`. In 50 s, 37 of them got no call. In order of arrival each gets one about every 7 s, as in 0.1.0.

`WaitingCalls.computeSendRank` ranks a call by the start of its task, so an older task's next call overtakes every waiting call, for up to 10 minutes.
That order is meant for a provider's return, where the released tasks should run at their usual speed. It also applies when the provider's own limit is what holds the calls.

Options, neither built nor measured:

- **A shorter bound,** such as 20 s. After a longer outage, a released task's next call would then wait behind the rest of the backlog.
- **Rank by the task's age only while the pacer limits the queue,** and by arrival otherwise. This looks right, and needs `provider-outage` run again.
