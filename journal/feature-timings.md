# Gaps that the feature timings showed

[Feature timings](../docs/feature-timings.md) has the conditions. Each figure is one sample on a busy 2-core machine.

| Gap | Change | Result |
|---|---|---|
| The console took 22 s to show a task with 10,000 steps, and 8.4 s to cancel it. | Paged tables, and payloads loaded when they are expanded | 1.6 s and 0.8 s |
| A client command used 4.7 s of CPU time. | Only the first compiler tier, and the serial collector | 2.8 s |
| The same | A class data archive as well | 2.1 s. Rejected: it needs a writable cache, and its first run printed warnings into the command's output. |
| A server uses about 11 s of CPU time to start. | None. Half is the compiler, and the largest other part, TLS set-up, is a tenth. | Huge pages were suspected, but disabling them changed little. |
| The replay of a 56 MiB history had not finished after 150 s and about 490 elections. The event loop blocked for 2 to 5 s at a time, and workers reconnected. | The history was one frame, and is now sent in fragments. | Not measured here. The first compiler tier has no AES instructions, which probably aggravated it. |

The last run timed out while it prepared a second backlog of 3,000 effects. Whether that was only slow is unknown.
