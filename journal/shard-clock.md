# Timers run on log time, not on the leader's wall clock

**Problem.** Wall clocks may be minutes apart, and may jump. With the leader's wall clock in each
entry, a leader that is five minutes ahead expires five minutes of signal timeouts at once, which
cancels bookings that the customer could still confirm. Taking the maximum with the previous entry's
time then freezes all timers for five minutes under the next leader.

**Decision.** A replica keeps the offset between log time and its monotonic clock, and continues from
it when it leads. The wall clock corrects it by at most 500 ppm.

A restarted process replays old entries, whose offsets are meaningless. It trusts the offset only after
it has stayed the same for a second, which a replay cannot do. Until then it uses its wall clock, so
the downtime of a whole cluster counts. An idle leader writes an entry every two seconds.

**Key retention is the exception.** There a clock that is behind is the unsafe one, so a resend needs
both log time and the leader's wall clock to be within the window.

**Cost.** A wall clock that is wrong at a cluster's first start, or at a restart of all regions, shifts
the displayed times, and the correction takes 33 minutes for each second of error.
