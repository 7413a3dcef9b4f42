# Gaps that the feature timings showed

[Feature timings](../docs/feature-timings.md) has the current figures. Unless a row says 8 cores, each figure here is one sample on a busy 2-core machine.

| Gap | Change | Result |
|---|---|---|
| The console took 22 s to show a task with 10,000 steps, and 8.4 s to cancel it. | Paged tables, and payloads loaded when they are expanded | 1.6 s and 0.8 s |
| A client command used 4.7 s of CPU time. | Only the first compiler tier, and the serial collector | 2.8 s |
| The same | A class data archive as well | 2.1 s. First rejected, because it needs a writable cache and printed warnings into the output. Adopted later, from 2.3-2.5 s to 1.5 s: the archive is beside the JARs, which a rebuild deletes, and its log is off. |
| A server uses about 11 s of CPU time to start. | None at first, and [later a cache](start-up.md). Half is the compiler, and the largest other part, TLS set-up, is a tenth. | Huge pages were suspected, but disabling them changed little. |
| The replay of a 56 MiB history had not finished after 150 s and about 490 elections. The event loop blocked for 2 to 5 s at a time, and workers reconnected. | The history was one frame, and is now sent in fragments. | 2.2 s on 8 cores. The first compiler tier has no AES instructions, which probably aggravated it. |
| A bulk resolution searched the task once for each key. | One query for each shard, which examines each task once | On 8 cores, 24, 130 and 470 ms for 300, 3,000 and 10,000 effects of one task. The old code was not timed at the larger sizes. |
| With 56 MiB of replies, `task status` took 8.3 s on 8 cores, against 0.45 s over HTTP. | The text format fetches no payloads unless the task has completed. | 3.6 s on 2 cores, where a cancellation took 4.4 s in the same run |
| `task events` took 13 s for that task on 8 cores, and 11.4 s of CPU time against a stub server. | An escaper instead of a regular expression, and each value formatted once | 9.5 s of CPU time |
| The same | ChaCha20 instead of AES as well | 7.8 s. Rejected: a proxy need not offer that cipher. |
| The same | The optimizing compiler instead | 9.0 s, and a small command rises from 1.7 to 2.9 s. Rejected. |
| A search for a label or state scans the live tasks: 110 ms, and 540 ms of CPU time, for 400,000 on 8 cores. | None | An index would cost memory and time at every start, for a request that only operators make. |
