# Event loops that stopped polling their sockets

## Problem

With Netty's native epoll transport, 86bc872 failed [`main-job`](main-job.md) in every run, and passed with NIO. A server's receive queue from a worker stayed full,
the session ended with "the lease expired", and the worker's reloads started the next round.

## Cause

`BatchingSelectStrategy.calculateStrategy` pauses its event loop for up to 4 ms, and then ended with:

```java
return hasTasks ? selectNow.get() : SELECT;
```

Netty evaluates `hasTasks` before the call, so it is false whenever the last iteration has emptied the task queue. After `SELECT`, both transports check the queue again.

| Transport | If a task has arrived since |
|---|---|
| NIO | Polls without blocking |
| Epoll | Skips `epoll_wait`, and runs the task |

Without a pause, that window is nanoseconds long. With it, a loop that gets a task from another thread in every interval never polls any of its sockets.
The shard threads' messages to a worker are such tasks. The loop still runs timers, so it expires the lease of the worker that it does not read. The gateway's loops use the same strategy.

**Wrong guesses:** the worker's heap limit; the pause of a worker's socket after each 16 MiB; edge-triggered reads with `autoRead`. The measurement below has no Vert.x and never pauses its socket.

## Options

| Option | Verdict |
|---|---|
| NIO only | Costs about 10 µs a call ([network-cost.md](network-cost.md)), and the gateway needs epoll for `TCP_USER_TIMEOUT`. |
| Pause after the poll | Not built. Ready sockets would wait for a whole interval. |
| **Always poll after the pause, and block only if nothing is ready** | Chosen. It adds one system call to an iteration that finds no ready socket. |

## Measurement

One event loop with an interval of 2 ms read one loopback connection for 3 s, while another thread queued a task every 0.5 ms. Three runs each, on four shared cores.

| Transport | Strategy | MB/s | Longest time without a read, ms |
|---|---|---|---|
| Epoll | 86bc872's | 0; 0; 0 | The whole run |
| Epoll | Corrected | 364; 256; 297 | 11; 4; 3 |
| NIO | 86bc872's | 256; 408; 299 | 6; 14; 3 |
| NIO | Corrected | 255; 277; 298 | 4; 3; 3 |

`WorkerBackpressureTest` sends 320 MiB through one worker session, with lagging shard threads and such tasks. It fails with the old line.
