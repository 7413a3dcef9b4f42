# Changed apply rules in a rolling upgrade

**Problem.** Replicas must apply each entry by the same rules, but servers are upgraded one at a time.

**Decision.** An entry's format selects its rules. Each server polls the others for their newest format, and a leader writes a format once
every member has answered with it or a newer one in the last 5 s. A shard's stored state takes the format of its last entry, and no leader goes back from it.
An older server refuses such entries and such state, so it stops instead of diverging.

`FormatUpgradeTest` applies logs of format 3 and compares the resulting stores with those that 866e7f8 produced from them.

**Rejected.** A format in the membership record would need a commit in shard 0 and a coordinator. Asking only a shard's three replicas would let
a move bring the shard to an older server.

**Cost.** Fixes of apply rules take effect only after the last server's upgrade, and wait for a member that is down.
