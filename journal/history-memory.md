This ships. The HTTP API also keeps the fixes of [K25](bugs/K25.md) and [N30](bugs/N30.md): its threads for large documents are limited by the heap, and results other than history pages count toward a budget while they wait for an event loop. Unsaved replies are limited by the gateway's memory for replies, not for each task. The figures were measured on commit 86bc872.

# Every read of a history has a limit in bytes

**Problem.** With 1 GiB heaps, 200 event streams of a 10 MiB history ended a server, and a 2 MB plan of 1,800 parallel effects filled
its leader's heap after a provider pause. Limits existed, but each applied after the memory was allocated, or counted messages.

| Path | What it held |
|---|---|
| Stream, export, status, effect evidence | The whole history for each request. The budget saw only the rendered reply. |
| A forwarded read | The same, in the connection's queue. Backpressure stops reading, but one read holds thousands of requests: a test queued 200 MiB. |
| A search for an effect key | A whole history on each read thread |
| Worker loads | A whole history on each read thread, and 256 MiB for each session |
| A request read for a later send | The task's input, because the body was a view of it. 1,800 calls read and retained 3.24 GB. |
| Replies of parallel calls | All of them, until the log had committed them. 60 replies of 2 MiB journaled 126 MB, of which apply dropped half. |

**Decision.** A shard returns pages, and `MemoryBudget` counts what is held. An HTTP request has one reservation for its body, its pages and its reply.

- **A page is charged when it arrives**, on the read thread, and dropped if it does not fit. Only one page for each read thread is uncounted.
  Reserving before the read was rejected: the size is unknown, and ordinary reads wait for a ReadIndex. With 3 MiB reserved for each, 64 reads of
  a shard without a leader would block the reads of all shards.
- **Streams wait, and documents fail.** A stream holds nothing between pages, so it can wait until the refused size is free. It does not read meanwhile:
  200 streams that polled would read 2 GB/s for nothing. A status read accumulates, so two that waited could deadlock.
- **Later pages are stale reads.** Events never change, and the first page fixes the summary and the last event. A replica that lags causes one linearizable read.
- **A status holds each completed step as its own JSON.** The former single array was copied for each page, and a late conflict restarted the read,
  which with pages would never end.
- **A reply that fails between pages is reset**, unless the client resumes it by event ID. An export that merely ended would parse as a shorter history.
- **Worker loads are not paged.** Replay needs the whole history, and the protocol stays the same. They have their own budget, so that HTTP clients cannot delay a takeover.
- **Unsaved replies have a fixed limit for each task**, the most that any history saves. A first version added them to the history's size and applied the 64 MiB limit.
  That would omit a body that apply keeps for a compensation.

**Runs.** Three servers with `-Xmx1g` and the first-tier compiler, on two cores with a load average of 11 to 14. One run each, so the times say little.

| Case | Rendering on 20 threads | On a quarter of the cores |
|---|---|---|
| 200 streams of 10 MiB | 101 complete. The server lost its leadership, so 79 got 503 and 20 ended early. | 200 complete in 28 s |
| 200 status reads of 10 MiB | 12 complete, 188 got 429 | 11 and 189 |
| 30 status reads of 60 MiB | 1 complete, 29 got 429 | The same |
| 20 exports of 60 MiB | All complete | All complete |
| 1,800 parallel effects after a pause | Each sent once | Each sent once |
| Largest heap after a full collection | 290 MB | 160 MB |

In both runs the worker's session with that server ended once during the streams, after 3 s of silence, and reconnected. The cause was not found.
Streams and sessions share event loops, and the machine was overloaded.

**Not bounded by a budget.** The input that a page's request bodies are copied from (2 MiB for each read thread), and the rendering of
one page on each render thread, which escapes can make six times as large.
