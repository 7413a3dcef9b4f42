# Journal

Each file here records one design decision: the problem, every option with its numbers, and what failed. A file describes the code of its time.
[`bugs/`](bugs) has one file for each bug, under its ID. The open ones are the [known issues](../docs/known-issues.md).

## Safety

- [Ownership is bound to a session and a term](ownership.md)
- [A send lease that follows the commit latency](send-lease.md)
- [Open calls of a former leader](inherited-permits.md)
- [The open calls of a slow former leader](delayed-calls.md)
- [Which unknown effects are resent](resend-rules.md)
- [Classifying replies on two routes](reply-classification.md)
- [A refused HTTP/2 stream is unknown](refused-streams.md)
- [The kernel bounds retransmission](kernel-timeout.md)
- [Repeated outcomes, accepted effects and what waits for an operator](outcome-reports.md)
- [Timers run on log time, and no single wall clock sets it](shard-clock.md)
- [Old and empty disks, and changing voters](rejoin.md)
- [Lineage: telling a returned disk from a current one](lineage.md)
- [Joining before the state is copied](witness.md)
- [More than one lost disk, and restored copies](data-loss.md)
- [Changed apply rules in a rolling upgrade](format-versions.md)

## Consensus and membership

- [A consensus core that the simulation runs](raft-core.md)
- [Running the Raft core in the server](raft-driver.md)
- [Election time](elections.md)
- [Peer transport and relay](peer-transport.md)
- [Large peer messages and keepalives](large-peer-messages.md)
- [Membership and replica moves](membership.md)
- [A slow follower](slow-follower.md)
- [What the journal assumes about SOFAJRaft and RocksDB](library-assumptions.md)
- [What the seeds beyond 50,000 found](later-seeds.md)

## A region's loss and return

- [From a 35 s takeover to 3 s at peak load](peak-load.md)
- [Full-size payloads saturate the surviving regions](peak-load-payloads.md)
- [Shortening the takeover](takeover.md)
- [What a new leader does first](takeover-priorities.md)
- [Settling the calls that a failed region had open](exposed-calls.md)
- [A takeover deoptimized the hot code](deoptimization.md)
- [A planned handover](handover.md)
- [Leader balancing and drain](leader-balancing.md)
- [Copying state to a replica that is far behind](catch-up.md)
- [Catching up from the log at peak](log-catch-up.md)
- [Where a return and a takeover spend their time](return-time.md)
- [A region's return](region-return.md)
- [The phases of a takeover, call by call](takeover-phases.md)
- [Lock convoys of virtual threads in a takeover](lock-convoys.md)
- [The stall at the end of a return's backlog](return-disk.md)
- [Loading tasks before the election, or on demand](takeover-preloading.md)

## Overload and slow servers

- [One admission controller](admission-control.md)
- [Running tasks that exceed the capacity](capacity-loss.md)
- [Pacing backlogs](backlog-pacing.md)
- [Measuring a server's load](load-measurement.md)
- [Placing leaders by capacity](placement.md)
- [Taking over from a slow region](slow-regions.md)
- [Refusing starts when the CPU is short](overload-control.md)
- [Requests that arrive faster than they can be refused](request-floods.md)
- [Isolation between the tasks that call one provider](task-isolation.md)
- [Cluster-wide rate limits](cluster-rate-limits.md)
- [Consuming queued signals together](queued-signals.md)
- [Tasks that crash or stall their worker](crashing-tasks.md)
- [Results of the overload scenarios](overload-results.md)
- [Results of the slow-server scenarios](slow-server-results.md)

## The cost of a call

- [The port of 86bc872's data path and features](port.md)
- [The live state in flat records](flat-state.md)
- [An outcome and the next intent share a round trip](speculative-outcomes.md)
- [Fewer passes, frames and syncs for a commit](commit-batching.md)
- [One log for all shards](shared-log.md)
- [Compressing log entries on the leader](log-compression.md)
- [Writing the state behind apply, and a plan's bodies once](write-behind.md)
- [A worker's CPU and memory](worker-cost.md)
- [A worker's cache, socket and threads](worker-runtime.md)
- [Worker sessions over WebSocket](worker-protocol.md)
- [The remaining CPU cost of the HTTP API](api-cost.md)
- [Wake-ups and system calls of an HTTP request](http-cost.md)
- [The cost of a status read and of a start](status-reads.md)
- [The CPU cost of sockets, event loops and carrier threads](network-cost.md)
- [The provider HTTP client](provider-http-client.md)
- [The Raft library on virtual threads](thread-wake-ups.md)
- [Event loops that stopped polling their sockets](epoll-stall.md)
- [When a sleep starts](sleep-start.md)
- [The CPU time of a start](start-up.md)
- [Why a call does not cost 250 µs](cpu-per-call.md)
- [Threads that run at fixed phases of the tick](tick-phases.md)
- [The collector's pauses, and a server's resident memory](collector-pauses.md)

## Stored data

- [Histories in files of their own](history-files.md)
- [Several events for each key](history-chunks.md)
- [Every read of a history has a limit in bytes](history-memory.md)
- [Retained data](retained-data.md)
- [Disk use with a short retention](disk-use.md)
- [Running tasks before the index has arrived](partial-index.md)
- [A reply over the payload limit](large-replies.md)
- [Running tasks before the archive has arrived](partial-archive.md)
- [Old stores and millions of waiting tasks](aged-stores.md)
- [Backup and restore](backup.md)

## Larger clusters

- [More servers in a region](scale-out.md)
- [Requests to the server of a task's shard](client-routing.md)
- [Ten times the load on separate machines](growth.md)

## Task code

- [Replay, failures and deployments](replay-and-deployment.md)
- [The value mapping of new tasks](value-mapping.md)
- [Local steps that fail, and other additions to task code](local-steps.md)
- [Local steps as effects](local-effects.md)
- [Scopes, and compensations that do not hold each other](compensation-scopes.md)
- [How a task ends, and why it can always be compensated](task-endings.md)
- [Suspended tasks that continue by themselves](suspended-tasks.md)
- [A signal wait that lost `awaitAny`](lost-signal-waits.md)
- [Exception messages in reasons and logs](exception-messages.md)
- [Child tasks and the path between shards](child-tasks.md)
- [Updates](updates.md)
- [Schedules](schedules.md)
- [Continuing as a new run](new-runs.md)

## Clients and operators

- [Client failover](client-failover.md)
- [Hedging in the client](client-hedging.md)
- [Waiting for a task's result](waiting-for-results.md)
- [JSON in the HTTP API](http-documents.md)
- [Listings over all shards](listings.md)
- [Bulk actions, reset and personal data](operator-actions.md)
- [Resend, the wait before it, and release after a data loss](operator-decisions.md)
- [What the console knows, and what it offers](console-state.md)
- [One trace for a task that outlives its processes](tracing.md)
- [What the code assumes about its HTTP, JSON and Protobuf libraries](client-library-assumptions.md)

## Measurement and verification

- [`main-job` at full size](main-job.md)
- [Recording and checking eight million calls](history-checker.md)
- [The simulation runs the core on a model of Raft](simulation.md)
- [The test cluster](test-cluster.md)
- [Measuring a slow region](slow-host-faults.md)
- [Comparing CPU costs on a machine whose speed varies](side-by-side.md)
- [Comparing with Restate fairly](restate-comparison.md)
- [Gaps that the feature timings showed](feature-timings.md)
- [A whole cluster on two cores](two-cores.md)
- [Fuzzing the parsers](fuzzing.md)
- [Promise audit](promise-audit.md)
- [Independent check of 0.2.0: upgrade, lineage and changed tests](upgrade-and-lineage-check.md)
- [Tests of 0.1.0 that the port and the safe defaults replaced](port-tests.md)
- [Contradictions between the documents](document-contradictions.md)
- [The small fault scenarios on baton-raft](small-scenarios.md)
- [Independent check of child tasks, updates, schedules and backups](composition-audit.md)
