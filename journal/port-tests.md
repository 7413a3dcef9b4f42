# Tests of 0.1.0 that the port and the safe defaults replaced

[raft-driver.md](raft-driver.md) lists those that the consensus switch replaced.

## Deleted with their code

| Test | Now |
|---|---|
| `BlobCollectionPolicyTest` | Histories are not in blob files. `HistoryStoreTest` covers their garbage collection. |
| `CompactHistoriesTest` | Histories are never compacted for a load. `WorkerSession.tryReserveLoad` bounds their memory instead. |
| `ResumableCodeTest` | `ExecutionThreadTest`, without `waitsWithoutAThread`: plans wait on virtual threads like other tasks. |
| Three cases of `FormatUpgradeTest`, and one each of `DataLossTest`, `OperatorApiTest`, `NodeStatusExchangeTest` and `MoveCoordinatorTest` | They ran beside servers of older releases, which `HandshakeTest` now shows to be refused. `format-6-logs.zip` holds 215 logs whose stores must equal 0.1.0's byte for byte. |

## Changed with the behaviour

| Test | Change |
|---|---|
| `CallDispatchTest.releasesReservationIfTheRequestCannotBeRead` | Expects a saved "not sent" instead of an exception from apply, because a damaged history is repaired from a peer |
| `WorkerBacklogTest` | Starts are admitted up to a worker delay of 2,999 ms instead of 3,000 |
| `ConnectionFailureTest`, `NginxTest` | A refused HTTP/2 stream is unknown, and is not resent |
| `SlowCallTest.writesNoCallToConnectionWithoutPingLeft` | Uses real packet loss. **A loss behind a TCP proxy after the second PING is no longer covered,** and is a known issue. |
| `CompensationTest.declinedCompensationDefersTheRemainingOnes` | `CompensationProgressTest` expects the opposite |
| `EffectListingTest`, `FencingTest`, `SlowCommitTest` | `not_applied` gets `CALL_IN_FLIGHT`, so the tests of the send lease save `declined` |
| `writesAZonedInputAsRfc3339` | Tests plans and types without a zone, because other inputs keep their zone |
| `TakeoverTest`, `TaskStopTest`, `ReconciliationTest` | Follow the shorter lease and the faster reconciliation |
| `BatonClientTest`'s upload | Needs six readiness checks, and a simulated one lasts 19.9 s |
| `DiskFaultTest`, `FileDamageTest` | Damage `history-*` files instead of blob files |

`scenarios/main-job.yaml` has `client_failover: sdk`, as its definition requires. Its load, faults and limits are unchanged.

## An intermittent test

The new `TornManifestTest` assumed that two stores write the records of a flush in the same order, which RocksDB does not. One case failed 326 of 1,000 runs, after it had passed two complete
runs of the tests. It failed none of 1,000 after the correction.
