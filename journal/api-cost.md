# The remaining CPU cost of the HTTP API

## Problem

The API's measured floor is 17 µs a call. A profile of `dd939b7b` at 30,000 calls/s gave about 47 µs on the HTTP event loops and 19 on the read threads.
These are shares of the samples, scaled to the servers' CPU time. **The goal was missed: the changes below save an estimated 3 µs.**

| Work | µs a call |
|---|---|
| HTTP/2, TLS, system calls and Vert.x's streams | About 22 |
| Folding events into a status, and rendering it | 11 |
| Reading those events: `pread` 6, parsing 4, the index and the rest 9 | 19 |
| Routing a request to its replica | 4 |
| Vert.x Web's path matching, and query parameters | 2 |
| Parsing and canonicalising a start | 2 |

The first read of a task is the largest part: it reads one chunk for each flush in the task's life, and parses and renders every event.

## Changes

| Change, each by itself | Result | Verdict |
|---|---|---|
| One JSON generator for a page's steps, encoded field names, and cached minutes of timestamps | A first read of 20 steps renders in 15.0 and 17.1 µs instead of 21.1 and 21.7 (the best of 12 rounds, in two simultaneous pairs of JVMs). Not measured in the cluster. | Kept |
| [Requests to the shard's server](client-routing.md) | Nothing with three servers | Kept |
| Busy loops batch for up to 6 ms instead of 4, and from 5% of load instead of 10% (`5a068dd2`) | Below | Removed |

### The batching interval, and a wrong conclusion

Each server of one run had its own setting, at 6,000 calls/s on 2 cores a region. The figures are a loop's CPU ms a second.

| Run | a | b | c |
|---|---|---|---|
| 1, an earlier build | 2 to 4 ms: 127 | 4 to 8 ms: 99 | 8 to 16 ms: 81 |
| 2 | 2 to 6 ms: 129 | As shipped: 112 | 2 to 4 ms, from 5%: 98 |
| 3 | As shipped: 129 | 2 to 6 ms: 98 | As shipped: 102 |

Run 1 seemed to show gains of 22% and 36%, and the servers' other threads were equal. But region a's loop costs a quarter more than c's with the same setting, for an unknown reason.
Compared within a region, 6 ms saved 1% and 12%. With it, sequential status reads of a small task took 8 to 11 ms in cold JVMs, against 2 to 3 ms in an older build.

## Not built

The gains are estimates from the profile.

| Option | Gain, µs a call | Why not |
|---|---|---|
| A summary of each live task in memory | Up to 19 | A step's status has its name, key, path and two times: over 1 KB a task, or 2.5 GB for 2.5 million. Finished tasks would still be read. |
| Rendering from the events' bytes, without parsing them | 4 | A second renderer beside that of the event stream |
| Fewer chunks for a task, or mapped history files | Up to 6 | It belongs to the store's design. |
| Plain Netty for three routes | 5 to 10 | A second HTTP stack, with its own admission and limits |
| A cheaper digest of a start | 1 | The canonical form is journaled. |
| The leader validates a request without building it | 1.6 | The checks would exist twice. |
| The leader encodes notifications on the worker's event loop | 0 | It only moves 1.6 µs. |
