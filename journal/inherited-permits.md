# Open calls of a former leader

## Problem

A new leader lists the open calls of earlier terms as unresolved, unless their server keeps confirming them. A full-size run listed 22 calls that no fault had exposed,
during planned handovers in an 11 s stall. Its logs were not kept. The source had four ways for a live server to miss the 2 s deadline:

| Cause | Change |
|---|---|
| A confirmation was part of a report, and at most four reports awaited their commit. With slow commits the next one left after the router's timeout of 1.75 s. | Confirmations without results continue every 250 ms, and the leader answers them without a commit. |
| The leader refused a report while its log was overloaded, before it read the confirmation. | It reads the confirmation first. |
| A shard thread on either server can lag by over 2 s, for example while RocksDB delays writes. | The deadline is 20 s while the former leader's server has never been silent. |
| After an election on two regions, the absent third server counted as the failed leader. | The replica remembers which server led each term. |

## Options

| Option | Verdict, by reasoning |
|---|---|
| A longer deadline for all | A crash just after a handover would delay its unsent calls by that deadline. |
| Confirmations in the servers' status messages, which bypass the shard threads | A server whose shard thread is stuck would confirm forever, so it needs the long deadline too. |
| **Two deadlines, selected by the transport's keepalives** | Chosen. A process cannot restart without 500 ms of silence, so a server that has never been silent still has its calls. |

The first version counted unanswered confirmations toward the four reports, so a slow leader would have received confirmations but no results. A review found that.
