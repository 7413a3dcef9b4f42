# Peer transport and relay

## Problem

Servers exchange 60 MB/s of log entries at peak, beside votes and heartbeats that must not wait. A lost region sends no TCP reset, a healed
connection can stay in retransmission backoff for minutes, and one link can fail while both of its ends reach the third region.

## Options

Only the last was built. The others were rejected by reading, not by measurement.

| Option | Verdict |
|---|---|
| SOFAJRaft's Bolt RPC | It connects synchronously under the Raft node's lock, and would serve neither forwarding nor a relay. |
| gRPC | Its keepalive interval is at least 10 s, unary calls are unordered, and it does not say whether a failed call was sent. `NO_QUORUM` needs that answer. |
| Length-prefixed frames on Netty | Netty supplies framing, flush coalescing and TLS. A payload is copied once on each side. |

## Decisions

- **A connection for each lane, and four for replication.** TCP's default send buffer caps one connection near 50 MB/s at 60 ms.
- **The accepting end writes only in response to input.** Every byte that the dialing end reads then proves a round trip, so a one-way cut
  looks like a full one. It also acknowledges partial frames; otherwise a keepalive behind an 80 MiB request would look like silence.
- **Silence is counted in ticks of 100 ms.** A process that resumes after a pause has missed one tick, and closes nothing.
- **Only the control connection is probed at every tick.** Idle data connections are probed every 5 s, and are closed with the control
  connection. At 30 servers that is about 325 keepalives/s for each server instead of 2,030 (calculated).
- **Connections close with a reset**, so that the kernel does not deliver old requests after a partition.

## Relay

The starting design forwarded only client requests through the third region. With the link a-b cut, b's replicas of a's shards would then fall behind,
and those shards would have two current copies. Relaying in the transport covers Raft, reads, node status and the rate budget with one
mechanism. It costs the relay's bandwidth and two more copies a hop.

A relay is used only after the target has answered a probe through it, so a dead server is detected no later than without relays.

## Wrong guesses

- Keepalives were first sent only after an idle tick, which gave gaps of 200 ms plus a round trip. Elections use the same silence duration with
  a 500 ms timeout, so the control connection now sends one at every tick.
- The first rule began to relay when the control connection alone had been silent for 400 ms. One retransmission timeout can do that, and a change of
  route reorders the replication pipeline, so the link now stays in use while any of its connections answers. A peer that is starved of CPU can
  still cause a relay for under a second; that was seen on two cores at a load average of 10 to 18.

## Cost

Two transports in one process on loopback, without TLS, carried 3,000 requests/s of 20 KB (60 MB/s) at 105, 65 and 56 µs of CPU a request for both ends, in three
consecutive 4 s runs from a cold start. Requests of 100 bytes then cost 36 µs. The machine had two shared cores, so these are orders of magnitude.

## Elections during a burst of large entries

With TLS and only the first compiler tier, a task with 28 parallel replies of 2 MiB caused elections that did not end. The logs showed control connections without input for 1.5 and 5 s.
Lanes have their own connections but share event loops, and Netty's TLS handler encrypts a connection's whole queue, up to 32 MiB, in one flush. Each new leader then sent the entries again.

- **Rejected by reasoning: an event loop for the control lane.** The replication connections would still time out behind one another and resend, and it adds wake-ups on small machines.
- **Chosen: encrypt and decrypt at most 128 KiB of a connection between two polls** (`WriteSlicer`). Connections without TLS are unchanged.

These are all runs of `benchmarks/features/run --groups replay --shapes 28x2097152 --repeats 1` with `-XX:TieredStopAtLevel=1 -XX:+UseSerialGC`, in order. They shared two cores with other work,
and were stopped after 130 s.

| Slices | Load average | Result | New terms after the start, handovers included |
|---|---|---|---|
| No | 7 to 10 | Timed out | 249 |
| Yes | 17 to 33 | Timed out | 91 |
| Yes | 0 to 4 | Finished in 78 s, with a replay of 5.5 s | Not counted |
| No | 4 to 6 | Timed out | 259 |
| Yes | 8 to 10 | Timed out | 179, in bursts |
| Yes | 4 to 5 | Finished in 82 s, with a replay of 5.8 s | 20, of which 12 were handovers |

In the last run one server lost its eight shards during a garbage collection of 933 ms. The bursts of the run before it also moved all shards of one server at a time,
which suggests the same cause, but that run had no safepoint log.
