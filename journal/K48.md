# K48: overloaded servers recover slowly (open)

**Found by** the runs at full load and on two cores.

**How it shows.** Two regions have little spare CPU at the peak; [K22](K22.md) has the figures. `slow/slow-overload` gives each region one core and 200 times its starts.
At 0c90c01 it stalled for 85 s after the overload, with a limit of 30 s, and 4,559 tasks changed their owner although none may. The steal time was 1.4%, and no promise was violated.

**Cause.** In that run the workers' sessions closed repeatedly, and shards were handed over or lost their leaders meanwhile. The rule of [K21](K21.md) moved nothing.
A server refuses starts only by the lag of its own shard threads, its heap and its disk, so a worker's backlog does not limit them. That is by reading.

**Fix.** None was tried. The sending of waiting calls is already paced by time instead of by ticks, which was one cause.

**Test.** `scenarios/slow/slow-overload.yaml` and `scenarios/main-job.yaml`, which fail. Neither is part of `make test`.
