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

## Open

The first two reads of a task still read the payloads of its steps, also with `include_payloads=false`.
