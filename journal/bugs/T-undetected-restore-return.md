# A given-up disk wins an election after an undetected restore

- **Status:** open, without a test. `make simulate-raft FIRST_SEED=568180 SEED_COUNT=1 TRACE=true` fails `LeaderCompleteness`. It has not been tried on real servers.
- **Found by** the last chunk of the [million seeds](../later-seeds.md#the-million-seeds), too late for a change of the core.
- **Sequence,** from the trace: all disks are restored from copies of term 1, which pass as a power loss ([K5](K5.md)), so no branch starts. a and b commit index 9 in term 2.
  A disk from before the restore then returns to c. It has a second branch from index 37 and ends at term 4, index 48. b grants its vote, and c leads without index 9.
- **Cause,** by reading only: b's lineage is a prefix of c's, and its index precedes c's branch, so b looks merely behind. c's branch records that term 2 started at index 23, which contradicts b's position, but the vote was granted.
- **Proposed fix,** untested: a position whose term the other lineage knows to start at a later index is a conflict.
- **Workaround:** keep to P7's assumption by waiting 10 minutes before starting restored copies, and erase the disks that were given up.
