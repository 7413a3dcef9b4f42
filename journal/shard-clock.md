# Timers run on log time, and no wall clock sets it

## Problem

Wall clocks may be minutes apart, and may jump. With the leader's wall clock in each entry, a leader that is five minutes ahead expires five
minutes of signal timeouts at once, which cancels bookings that the customer could still confirm.

## First design: one clock that approaches the wall clock

A replica followed the entries' time on its monotonic clock, and corrected it toward its wall clock by 500 ppm. A restarted process that led
before it had followed anyone took its wall clock, so that the downtime of a whole cluster counted. That failed in two ways:

- With one region down, a server that restarted with its clock 8 days ahead moved the shard 8 days. Tasks expired, timeouts fired, and
  the correction would have taken 44 years.
- Each leader change loses about a commit latency, and the correction or a restart won it back. **Any forward correction shortens the timers
  that started while the clock lagged.** Sleeps ended up to 216 ms early.

## Options

| Option | Outcome |
|---|---|
| Keep one clock, and let it jump only to a time that two regions have reached | Fixes the first case, not the second. Two clocks that differ by minutes also make timers early by that difference. |
| One clock that is never corrected | Timers are right, but displayed times fall behind with every leader change. |
| **Two times: log time for durations, and an offset to calendar time for display** | Chosen. |

## Decision

**Log time** runs on the leader's monotonic clock and is never adjusted within a term. A new term starts at the higher of two lower bounds of the previous term's clock:

1. The last applied entry's time, plus the monotonic time since it was applied.
2. What two regions' wall clocks say has passed. Entries record each replica's wall clock minus log time, as an upper bound, once a second and
   in a term's first entry. The new leader compares each clock with its own recorded value and takes the second highest result, so a constant
   error has no effect, and neither has one clock that jumps.

The second bound counts the downtime of a whole cluster. It also replaced the rule that told a replay from live entries, and both rate-limited corrections.
A leader does not start before it has sampled a second region's clock.

**Calendar time** is log time plus an offset, which stays unless two regions' clocks both put it too low or too high. It drives nothing but key retention.

**Key retention** needs an upper bound of the elapsed time instead. A resend must be within the window by log time, and by the median
wall clock, or the later one if only two are known.

## Evidence

The simulation's `NO_EARLY_TIMER` checks that no committed entry's log time has gained a millisecond on real time, while one region's wall clocks jump by up to decades.
`ClockTest` has the cases above.

## Cost

- Each leader change delays running timers by up to a round trip, and that is not won back.
- Downtime is not counted if fewer than two of the servers that the last leader had sampled return. Timers are then late.
- Displayed times can go backward when two clocks do.
