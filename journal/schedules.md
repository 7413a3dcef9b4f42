# Schedules

**Problem.** Recurring work needed an external cron with its own failover, or a task that sleeps in a loop, which reaches the step limit and needs a worker to start anything.

## A record in one shard

| Option | Consequence |
|---|---|
| A built-in task type that sleeps and starts children | It needs a worker, or task code in the server. Its history grows, and each start crosses shards |
| A record that starts tasks through the outbox | The overlap rule needs the previous task's end reported from another shard, and each start takes several commits |
| A record whose tasks share its hash slot | The IDs must have one hash, so they collide wherever that hash is a key |
| **A record whose task IDs end with a number that selects the schedule's shard** | One command starts the task and advances the record, and the overlap rule reads the previous task locally |

The command names the definition's digest and the due time that it advances from. A second leader's command for the same due time is stale, so a failover needs no rule of its own.
All tasks of one schedule load one shard, which is at most one start a second.

## Only the leader computes due times

The command carries the next due time, so apply never reads time-zone data. The record also keeps that time's UTC offset: a later leader with other zone data continues from the saved local time,
and cannot start the same local time again.

## The cron library

| Library | Finding |
|---|---|
| Quartz | A whole scheduler for one class |
| Spring's `CronExpression` | Needs `spring-context`, and requires both day fields to match, unlike Unix cron |
| **cron-utils 9.2.1** | Small, with the Unix dialect. Its tracker has reports of wrong results around changes of daylight saving time |

So cron-utils only matches local times, in UTC, and `DueTimes` maps them to instants with `java.time`. `DueTimesTest` compares it with a minute-by-minute search for 300 seeded expressions.

## Missed due times

Starting all of them floods a cluster that has just returned, and skipping all of them loses a nightly job to a short outage. Each due time of the last 5 minutes is handled, and one task stands for all earlier ones.
After a data loss or a restore, the lost writes may have started any due time until then, so those are skipped.

## The cost of a common due time

With 10,000 schedules due at the same minute, the last task started after 2.1 s, for 5.7 s of CPU time. A warm cron search takes 41 to 723 µs,
up to 2.2 ms for a date that does not exist, and it runs on the shard's thread. Searches are now cached, and a tick handles 8 due times instead of 32. The two changes together gave 1.3 s and 4.4 s, in one run each.

## Simulation

`ONE_TASK_PER_DUE_TIME` failed only for a wrong checker: with two wrong wall clocks the shard's calendar can jump by more than 5 minutes, which skips due times by the rule above.
