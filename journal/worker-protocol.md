# Worker sessions over WebSocket

## Problem

A leader pushes about two notifications to a worker for each provider call, and must notice a dead worker within 2 s without mistaking a
backlog, or its own pause, for one. The worker's end runs inside users' applications.

## Options

Only the last was built. The others were rejected by reading, not by measurement.

| Option | Verdict |
|---|---|
| Long polling | A request for each batch, and no natural session to which ownership can be tied. |
| A gRPC stream | It brings gRPC and Netty onto users' class paths, and needs its own authentication path. |
| A WebSocket on the API port | The JDK has a client. It shares the API's port, certificate and tokens. One connection is one session, so nothing is ever resent. |

## The lease

The starting design had a lease for each worker and shard. All of a server's shards reach a worker over one connection, so there is one lease
for each session instead: 4 pings/s whatever the shard count. Workers keep a session with every server, so a new leader already knows which are alive.

A lease lasts 1.5 s from the last pong that echoes a newer ping. The first plan required the echoed ping itself to be under 1.5 s old. That would end the
session of a worker that is merely behind, and the reload of its tasks would add to the backlog. Four more rules serve the same purpose:

- Pings bypass the outbound queue.
- A frame extends the lease by its transfer time at 10 MB/s. Otherwise loading a 64 MiB history could end every session that tries.
- A ping timer that fires late reveals a stall of the server, and restarts the lease.
- The server pauses reading after every 16 MiB until its shard threads have consumed them. The lease does not run meanwhile.

A session to which the server has sent only pings for 5 s gets one ping a second, because 30 servers and 300 workers have 9,000 sessions.
The loss of such a worker is noticed up to 0.75 s later. See [scale-out.md](scale-out.md).
