# Changed apply rules in a rolling upgrade

**Problem.** Replicas must apply each entry by the same rules, but servers are upgraded one at a time.

**Decision.** An entry's format selects its rules. Each server polls the others for their newest format, and a leader writes a format once
every member has answered with it or a newer one in the last 5 s. A shard's stored state takes the format of its last entry, and no leader goes back from it.
An older server refuses such entries and such state, so it stops instead of diverging.

`FormatUpgradeTest` applies logs of format 3 and compares the resulting stores with those that 866e7f8 produced from them. It does the same for 215 logs of the
tests of 0.1.0, each in formats 4, 5 and 6. When format 7 was added, 246 test logs and 300 simulated logs were also applied by both releases in formats 3 to 6,
each followed by six expiries. All stores were identical, byte for byte.

**Leaders write no format below 7**, because the upgrade from 0.1.0 stops all servers. Tests of the older rules relabel a leader's entries.

**Stored state is not migrated.** Each form of a record stays readable: a task that started before format 7 has no list of its records, so they are found by a scan,
and each form of a remembered ID has its own queue and cursor. A rewrite at the start would give replicas different stores for one log position.

**Rejected.** A format in the membership record would need a commit in shard 0 and a coordinator. Asking only a shard's three replicas would let
a move bring the shard to an older server.

**Cost.** Fixes of apply rules take effect only after the last server's upgrade, and wait for a member that is down.
