# Recording and checking eight million calls

## Problem

A full-size run has about 900,000 tasks, 8 million calls and 2 million status reads. Every task must be judged, the harness shares 8 cores
with the packet forwarder, and tasks last up to 40 minutes in a run of about 5.

## Decisions

**Check one task at a time.** Every promise is a statement about one task. The checker maps the two event files, links each task's frames
(12 bytes of heap an event), and decodes one task into ordinary objects. The first plan, global primitive arrays for every field, was
dropped before it was built: each rule would have been index arithmetic, and a violation could not have printed its task's history.

Measured on a synthetic history of 900,000 tasks, 8,129,901 calls and 2.7 million reads (1.1 GB of events, provider events shuffled):
37 s of CPU time in a 1 GiB heap. Wall time was 62 s on two cores at a load average over 10; tasks are checked in parallel.

**A read is recorded in constant size.** It holds a mask of completed steps and the sum of their results' hashes. The checker computes the
same sum from the final status. Recording every step of every read would be about 300 bytes a read instead of 65. The price is a limit of
64 steps a task, and that a changed result is found without naming the step.

**The generator follows the providers' event file.** It must know when a task waits for a signal and when it has finished. Predicting that
from the plan fails exactly during a fault, and polling adds load that the workload does not have. The file gives both within 100 ms and
costs the cluster nothing.

**Preloading draws from the stationary distribution.** A live task is drawn with probability proportional to its duration and cut at a
uniform age. While the preload runs, starts rise in proportion to the loaded population; at the full rate from the beginning, the
population would overshoot. A test checks that the call rate is within 4% of the steady state 5 s after the preload.

**A stuck task is judged after 10 s, not 120 s.** The promise is two minutes, but most runs end sooner after their fault, so that rule alone
could never fail. A task that is idle for 10 s at its final read, with a quorum and a healthy provider, is a violation too.

**An unsent call may be listed at any provider.** The first definition allowed that only without deduplication. A permit that was committed
just before a crash looks the same to the survivors whether or not it was used, so no correct system meets that definition. Such calls
still count toward the takeover time, which is the stricter reading.

## Cost of the harness

One flight recording at about 2,000 calls/s and 1,000 client requests/s against an in-memory server, on two busy cores, with the JIT
compiler still active:

| Thread | Share of a core |
|---|---|
| Providers' event loop | 5%, about 25 µs a call |
| Clients' event loop | 20%, about 200 µs a request, mostly in the HTTP/2 client |
| Generator | 5% |

Scaled linearly, the clients would need 3 cores at full size and the providers 0.75. Two full-size runs on 32 cores (28,600 and 28,900
calls/s) measured 1.6 and 1.7 cores for the clients and 1.9 and 1.7 for the providers. With G1's default settings the harness lagged by over
50 ms for 18% and 8% of those runs, and the reports said so. In two runs after the change to ZGC it lagged for 0.7% and 0.6%; the servers
may have changed between those runs too.

## Wrong guesses

- **The timeout began on the client's event loop.** In the first real run, at a load average over 20, that loop fell 47 s behind while the
  report showed a lag of 3.7 s, because only the generator's and providers' threads were monitored. The timeout now counts from submission,
  and the wait for the event loop is recorded as lag.
- **Every failed request was reset.** On a broken connection each reset failed the next stream recursively, until the stack overflowed.
  Some attempts of that run were never recorded, and the checker reported three refused starts as saved. Now only a timeout resets a stream, and
  the generator fails if an attempt has not ended when it closes.
- **Every call open in the last second before a fault was exposed.** That included replies that had been saved in time, so their successors,
  which only the takeover delays, were left out of the takeover time. An isolation at 680 calls/s showed 175 reconciled calls, when about 70
  were open. A reply that was saved without being listed or requested again is now not exposed.
- **Only an acknowledged decision could finish a task.** Under overload an operator's decision on a task's last call was saved but never answered. The task finished and
  passed its retention of 15 s, and the checker reported three rules of P1 and P4 as violated. The retention now counts from the sending of such a decision, and the task is
  reported as not judged. A task that is missing earlier, after a refused decision, or with another open step is still a loss (`SafetyRulesTest`).
