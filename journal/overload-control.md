# Refusing starts when the CPU is short

[One controller](admission-control.md) has replaced these rules.

## Problem

`overload` multiplies the starts by 50 for 15 s. The limits on thread lag, queued bytes, heap and disk refused about 1,000 of 15,000. Thousands of
tasks were overdue for two minutes, and on one core a region, leaders and owners changed.

## Attempts

| Change, each added to those above | Four shared cores | One core a region, with a cold optimizing compiler |
|---|---|---|
| Refuse above 250 ms of excess commit latency (not kept) | No gain | |
| `StartAdmission`: from 100 ms of excess latency, limit a shard to its usual rate | Not run alone | 128 refusals; overdue for 170 s |
| `StartThrottle`: refuse before parsing while leaders refuse | Running tasks recovered 9 s after the surge, but 10,000 starts were still being repeated after 33 s | 750 refusals |
| HTTP/2 window of 512 KiB instead of 8 MiB | Not run alone | Few tasks overdue during the surge; 59 s to recover, and 810 tasks changed owners |
| Refuse a start by its head while its connection has a backlog of bodies | Passed, with 13 s of overdue calls during the surge | 41,000 refusals; 22 s to recover, but serial collections of 0.6 s caused elections |
| G1 on one core too | Unchanged | 32 s on a saturated machine; later 25 s from the start of the surge, and passed |
| Twice the limit, relative to the usual rate | See [the suite](two-cores.md#the-suite-after-the-fixes) | Not run |

A fixed threshold reacts too late, because a task's calls come seconds or minutes after its start. A low one would refuse the ordinary load during
every takeover. So the limit is relative to the usual rate, which followers track too. The first limit still refused 1.7% of the starts at 30,000 calls/s with idle
cores, and some of the starts that clients repeat after a takeover, so it was doubled.

**Wrong guess: the leader is the place to refuse.** The starts never reached it. A heap histogram showed 17,800 open HTTP/2 streams on one server, and each
of about 20 sockets held 1 MB of unread input. The client interleaves the bodies of its streams, so none was complete within its timeout of 2 s, and
each was then sent again. That is why three of the changes are in the HTTP server.

## Workers that fall behind

Only the servers' delays refused starts, so a cluster that its workers limited accepted tasks without bound. Each pong now carries the longer of two delays:
that of an empty virtual thread, and the age of the oldest load that has not been requested. A probe costs nothing for each call, unlike a timestamp on every resume.

A leader refuses a type's starts while all its candidate workers report over 3 s, which exceeds an ordinary takeover. Without a worker, starts are still accepted.
Unit tests cover the rule, and it was not measured under load. A takeover whose loads queue for longer also refuses starts.

## One rule for both of a leader's delays

The workers' delay had a fixed threshold, which [reacts too late](#attempts). It now passes through `StartAdmission` as a `Load`, like the commit delay: the limit is
4 x the usual rate x (1 - delay / limit), from a fifth of the limit. So a surge is refused from 600 ms, and every start at 3 s. The HTTP server's rules are separate.

`OverloadSimulationTest` puts the rule in front of one queue, with tasks of 15 calls over 200 s. It models neither the cost of a refusal nor clients' repeats.
The figures were measured on commit 86bc872.

| Offered load | Signal | Completed, of capacity | Longest delay |
|---|---|---|---|
| 0.8 x capacity | Commit delay | No refusal | 69 ms |
| 2 x, first 10 minutes | Commit delay; worker delay | 91%; 91% | 649 ms; 2.8 s |
| 2 x, next 20 minutes | | 100%; 99% | 603 ms; 2.5 s |
| 0.6 x, from 5 minutes later | | No refusal | 25 ms; 29 ms |
