# K48: a surge or a lack of CPU moves tasks and delays them

**Found by** the runs at full load and on two cores.

**How it shows.** `overload` gives each region one core and 50 times its starts for 15 s. No task may change its owner, and the stalls must end within 30 s.
On 8 cores it passed 1 of 5 runs at a92944d, one of them with a profiler, and 1 of 3 at 866e7f8. `slow/slow-overload` has 200 times the starts, and stalled for 62 s after them.
No promise was violated.

**Causes.**

- The HTTP API and the workers' sessions share their event loops. During the surge a server's only loop got a tenth of the core, and sent no ping for 3 s.
  The workers then closed their sessions, and their tasks were loaded again elsewhere.
- The other threads starve too, so followers miss heartbeats and elect new leaders, as in [K49](K49-elections.md).

**Failed attempts.** Each run had 8 cores, beside three others.

| Attempt | Runs of `overload` | Result |
|---|---|---|
| A client's connection gets one read in each iteration of its loop, of 64, 16 or 4 KiB | One each | All failed. With 16 KiB no task moved and the peak call delay was 1.9 s, but almost no request was answered in time until 13 s after the surge. |
| A worker's idle timeout of 15 s instead of 3 s | Four | No session was lost, but three runs failed, because elections moved 330 to 1,899 tasks. |

Both were undone. A loop of their own for the workers needs a second port, because Vert.x binds a connection to its loop before the first request.

**Wrong guess.** That a worker's backlog does not limit the starts. It does, above 3 s.

**Test.** `HttpListenerTest.answersWorkerWhileClientRequestsOccupyEveryEventLoop` is expected to fail. `scenarios/overload.yaml` and `scenarios/slow/slow-overload.yaml` are not part of `make test`.

## With the admission controller

`overload` still failed in its one run with [the controller](../admission-control.md). Running tasks went on, but two servers were each silent for about half a second early in the surge, which caused elections: 3,228 tasks changed their owner, and one effect was listed.
The call delay's p99 was 9.1 s, and the cluster was normal 13 s after the surge. One silence coincided with a sync of 697 ms. Collections were not logged, so the cause is unknown.
The controller admitted 231 starts/s, 11 times the usual rate, probably because 24 shards each have a minimum burst of 32.

## The cause of the elections

With collections logged, the silences of `overload` were young collections of 290 to 720 ms, and the Raft thread had no queue before them. Three quarters of such a pause was system time:
the surge grew the heap, and the collector touched new pages, which is slow in a virtual machine.

**Wrong guess:** that heartbeats need priority on the threads and connections. They already have their own, and no priority helps a stopped process.

| Option | Assessment |
|---|---|
| Touch the heap in advance | Not built. The whole heap would be resident, and other causes of a pause would remain. |
| A longer failure timeout | Every takeover would wait for it. |
| **Tell a paused process from a failed host** | The kernel of a paused process still acknowledges TCP segments. That of a failed or isolated region does not, and that of a crashed process resets the connection. |

The control connection reads `TCP_INFO` on a tick without input. While acknowledgements arrive, the failure timeout is 1.2 s instead of 300 or 400 ms. The pre-votes are not delayed, because a failed host looks paused for up to 250 ms.
A process that is frozen for good, or a region behind a TCP proxy, is replaced up to 900 ms later than before. The rule for [repeated pauses](K49-elections.md) remains for a hypervisor's pauses, which stop the kernel too.

Tests: `TakeoverTest.keepsLeaderThroughPauseOfOneSecondThatItsHostReveals` and `NettyPeerTransportTest.reportsPauseOnlyWhileSilentPeersHostAcknowledgesPackets`.
