# Upgrades that roll

## Problem

Servers refused any peer whose format version differed, and a leader wrote its own release's log entries. So each change of a format needed all servers stopped.

## Design

One number covers everything that servers exchange: messages, log entries and copied state. A release supports a range of it, and the membership record holds the version that is enabled.

- Each server reports its newest version in its status. The leader of shard 0 raises the record to the lowest of all members, with the compare-and-set that every change of the membership uses.
  A member that is not reachable reports none, so it blocks the change. A member that is added meanwhile fails the compare-and-set.
- A leader marks each entry with the enabled version, and apply follows the rules of the entry's version. All replicas therefore switch at the same index.
- The handshake needs a common version that is not below the enabled one. A server also refuses a record whose version it lacks, at its start and from a peer.
- A new cluster starts at the newest version, so its first servers must agree on that.

Servers learn of the change at different times, so a new leader can write the earlier version again for a moment. Every member supports both by then.

A server can be rolled back between its report and the commit. It then counts as failed: it refuses the record, apply refuses the first new entry, and peers refuse its next connection.

## Rejected, by reasoning

- **A version for each pair of servers,** as workers negotiate it. An entry outlives the connection, and reaches any server that later holds the shard.
- **A version for each shard, raised once its three voters have it.** A move could then bring the shard to a server without it, and commands are forwarded by all servers.
- **A command with which the operator enables the version.** It would allow a rollback after the last server's upgrade, at the price of a step that can be forgotten.
  Leaving one server on the earlier release gives the same choice.

## Tests

`RollingUpgradeTest` upgrades three servers one at a time, with a stopped server, a rollback before the change and a refused one after it. Both "releases" are this code with different ranges,
because no released server takes part: 866e7f8 uses another Raft implementation.
