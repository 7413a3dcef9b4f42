# Older tasks starve younger ones at a provider's limit

It came with [the pacing of backlogs](../backlog-pacing.md). Sixty tasks each made 400 calls in sequence to a provider with `max_calls_per_second: 10`. In 50 s, 37 of them got no call. In order of arrival each gets one about every 7 s, as in 0.1.0.

`WaitingCalls.computeSendRank` ranks a call by the start of its task, so an older task's next call overtook every waiting call, for up to 10 minutes.
That order is meant for a provider's return, where the released tasks should run at their usual speed.

**The rule: a call may be overtaken only where the rate exceeds the arrivals.** The pacer guarantees that, and a provider's limit does not. So the queue keeps both orders, and the limit that refused last selects one.
The order is chosen when a call leaves the queue, because the calls of an outage arrive under the gateway's limit and leave under the pacer's.

| Rejected by reasoning | Why |
|---|---|
| A shorter bound on the age, such as 20 s | After a longer outage, a released task's next call waits behind the rest of the backlog. |
| Crediting each task with the time that it has waited | Fair among tasks that started together, but a later one still starves. |
| Serving every third call in order of arrival | One rule for both limits, but young tasks wait three times as long as in 0.1.0, for no gain. |

`CallFairnessTest.sharesProviderLimitEquallyBetweenOldAndYoungTasks` failed before the fix, for a rate limit and for a limit on open calls.
