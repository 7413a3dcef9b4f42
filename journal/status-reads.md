# The cost of a status read and of a start

## Problem

At peak, the HTTP API and the status reads used about 0.8 cores of each server. Every read scanned, parsed and rendered the task's
whole history, payloads included, although most reads poll a task that has not changed. A profile with small payloads showed the
store's seeks and blob reads first, then socket writes, rendering and the start's digest.

## Options for reads

Only the last two were built. The figures of the first two are estimates.

| Option | Gain | Cost |
|---|---|---|
| Payloads under their own keys | A read without payloads reads no blob | 62,000 more puts and deletes a second on every replica, for tasks that are mostly read once |
| Events without payloads on the heap, kept by apply | No store read for a live task | 400 to 600 MB on each server |
| A weakly referenced cache of parsed events, in the shard | No store read between two collections | Every read still rendered everything, and validated every reply again. Removed. |
| Rendered steps, cached in the HTTP API | A read asks only for newer events, also when it is forwarded, and copies the rest | Up to 64 MiB |

Every read still waits for the read index. A view is kept from a task's second read on, so single reads promote little to the old
generation. It is dropped when the ID names a new task or a conflict changes a rendered step. A read without payloads also skips the
first event, which holds the whole plan.

## Results

Thread CPU time in µs for a task with 15 calls of 1,000 bytes: the range of the last 6 of 16 rounds over 300 different tasks, one
run of each version, on a busy 2-core machine. The store, the network and HTTP are not included.

| Work | Before | After |
|---|---|---|
| Render with payloads, first read | 91 to 125 | 75 to 137 |
| Render with payloads, unchanged task | 91 to 125 | 17 to 21 |
| Render without payloads, first read | 26 to 31 | 18 to 27 |
| Render without payloads, unchanged task | 26 to 31 | 4.5 to 5.4 |
| Scan and digest of a start | 200 to 241 | 112 to 203 |

The canonical form is now built in one buffer, instead of one for each object member. The saved store reads were not measured.

Netty's `FlushConsolidationHandler` was added to HTTP/2 connections, to share socket writes, and removed again. With it, one benchmark run
over TLS lost a stream after what looked like the 30 s write timeout. A flush that the handler held back is the suspected cause; that was not confirmed.

A digest of the raw bytes, with a canonical comparison after a mismatch, would remove most of the remaining cost of a start. It was rejected
because a reordered repeat would get 409 once the task's input has expired.

## One round trip for a follower's read

Two thirds of the reads reach a follower. Each waited for a round trip to the leader, and for the leader's round of heartbeats: 122 ms at the median, twice Restate's time.

With three voters, the follower and the leader are already a majority. The request now carries the follower's saved term, read after the read began, which proves
the same as its answer to a heartbeat. The leader then answers at once. During a change of voters this applies only if both belong to the old and the new voters.

The follower still needs the commit index, which the heartbeats used to deliver. Without them, a read after a write on an idle shard would wait up to 100 ms,
so the leader sends that follower one heartbeat and does not wait for it. Lease reads would save the remaining round trip, but P4 would then depend on clocks.

At peak on three regions, reads took 137/246 to 156/276 ms (p50/p99) in the runs before the change, and 97/174 and 93/174 ms in two runs after it.
The machine was also faster in those two: starts took 102 to 105 ms, against 105 to 125.

## Open

The first two reads of a task still read the payloads of its steps, also with `include_payloads=false`.
