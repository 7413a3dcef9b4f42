# Timers run on log time, and no single wall clock sets it

**Problem.** Wall clocks may be minutes apart, and may jump. With the leader's wall clock in each entry, a leader that is five minutes ahead
expires five minutes of signal timeouts at once, which cancels bookings that the customer could still confirm.

**First design.** One clock followed the entries and approached the wall clock by 500 ppm, and a restarted leader took its wall clock.
One wrong clock could move it by days ([K2](bugs/K2.md)), a slow replay passed as live entries ([N15](bugs/N15.md)), and each forward correction
shortened the timers that had started while it lagged ([K17](bugs/K17.md)).

**Decision.** There are two times.

*Log time* drives timers and retention. It runs on the leader's monotonic clock and is never adjusted. A term starts at the higher of two
lower bounds of the previous term's clock:

1. The last entry's time, plus the time since this process received or stamped an entry.
2. What two regions' wall clocks say has passed. Entries record an upper bound of each region's wall clock minus log time. The new leader
   compares each clock with its own record and takes the second highest result, so neither a constant error nor one jump has an effect.

*Calendar time* is shown to users. It is log time plus an offset, which changes only when two regions' clocks put it too low or too high.
Within one task it never decreases.

**Key retention is the exception.** There a clock that is behind is the unsafe one. A resend must be within the window by log time, and by
the median wall clock, or the later one if only two are known.

**Cost.** Each leader change delays running timers by up to about a round trip. A region that the last leader had not sampled
[can only confirm another's estimate](bugs/T-staggered-stop.md).
