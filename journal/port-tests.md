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
| `SlowCallTest.writesNoCallToConnectionWithoutPingLeft` | It required the mechanism: a further connection for every two slow calls, which `opensNoFurtherConnectionsForSlowCalls` forbids. `writesNoCallToLostConnectionWithoutPingLeft` and `writesNoCallToConnectionLostBehindProxyWithoutPingLeft` lose the connection instead, after two and seven calls and also at the connection limit, where 0.1.0 failed. [The fix](bugs/T-provider-connection-limit.md) |
| `CancellationTest.retryRunsAFailedCancellationHandlerAgain` | Its handler uses `runUninterruptibly`, without which [no local step starts](local-effects.md) after a cancellation |
| `CompensationNameTest.retriesACompensationOnceUnderAUniqueName` | The retried compensation is last, because a declined one no longer holds the others |
| `EffectListingTest`, `FencingTest`, `SlowCommitTest` | `not_applied` gets `CALL_IN_FLIGHT`, so the tests of the send lease save `declined` |
| `writesAZonedInputAsRfc3339` | Tests plans and types without a zone, because other inputs keep their zone |
| `TakeoverTest`, `TaskStopTest`, `ReconciliationTest` | Follow the shorter lease and the faster reconciliation |
| `BatonClientTest`'s upload | Needs six readiness checks, and a simulated one lasts 19.9 s |
| `DiskFaultTest`, `FileDamageTest` | Damage `history-*` files instead of blob files |

`scenarios/main-job.yaml` has `client_failover: sdk`, as its definition requires. Its load, faults and limits are unchanged.

## A second review

A reviewer who had not written the port compared each of the 1,308 test methods of `ea5cedf` with the method of its name at `6214b5f7`. Outside the replica's tests, 50 are gone and 75 have lost or changed a line.
The 18 of `RejoinProtocolTest` belong to the consensus switch, and the others were read. Of the fixtures, only `ShardFixture` was.

| Test | Finding |
|---|---|
| `NginxTest.deliversEachEffectAtMostOnceThroughReloadsAndConnectionCloses` | **Looser:** it no longer checked that nginx had refused a stream. Restored. |
| Three cases of `BatonClientTest` | They run without hedges, which 0.1.0 lacked. `FailoverRequestTest` covers hedges on a simulated clock, also during a reply's body. |
| `PresentPrimitivesTest.absentComponentWithAConverterDependsOnTheMapping` | New tasks get 0 where 0.1.0 refused. The type declares `NON_DEFAULT`, so its own JSON omits a 0. Tasks of 0.1.0 are checked as before. |
| `ExecutionTest.continuesWithASpeculativeResultButRunsNoLocalStepBeforeItsCommit` | The permit now enforces it. `LocalEffectTest.permitsTheFirstAttemptOnlyAfterItsCommit` has the server's half. |
| `CallDispatchTest.releasesReservationIfTheRequestCannotBeRead` | `FailureReportTest.reportsAnUnreadableRequestAndSendsItLater` also requires that the call is sent later. |
| `TakeoverTest`, 400 ms instead of 600 | The wait is 440 ms, so the margin has not grown. |
| `ConsoleTest.asksForATokenAndShowsARefusedAction` | `offersEachRoleOnlyWhatItMayDo` has the invalid token. A role no longer sees a button that it may not use. |
| `WorkerWarmUpTest` | Runs one sample, because the warm-up has only one. |
| `ReplyConfidentialityTest`, two expected failures of K37 | The same replies are masked once `secret_names` declares the header. An undeclared one gets a warning. |
| `DataLossRecoveryTest.createsNoSecondClusterWhileNoMemberReachesEmptyServers` | It was the expected failure of N6, and passes by setting `cluster_id`. The case without it has no test. |
| The others | Renamed, stricter, or listed above. |

## Behaviours whose earlier reproductions no longer run

They looked for blob files, or saved `not_applied` for an open call.

| Behaviour | Tests |
|---|---|
| A history file whose reads fail is repaired | `HistoryStoreTest.repairsFileWhoseReadsFail`, which is new and failed when only checksum errors counted as damage. Its error is EISDIR, not EIO. `HistoryBackfillTest.repairsDifferentDamagedHistoriesOfTwoReplicasFromEachOther` copies from a peer. |
| An unreadable request leaks no reservation, which would block a drain | `FailureReportTest.reportsAnUnreadableRequestAndSendsItLater` |
| A late 202 is a conflict | `EffectListingTest.listsAcceptanceAfterNotApplied` |
| So is a late 200 that is cut off | `EffectListingTest.listsUnreadableSuccessAfterNotApplied`, now for each kind of provider and with the reason, and `ConnectionFailureTest.leavesReplyUnknownUnlessItIsProvablyComplete` |
| So is a success after the task's expiry | `EffectListingTest.listsSuccessAfterTheTasksExpiryUntilItIsAcknowledged` |
| Calls and status queries share `max_connections_per_server` | `ProviderLimitsTest.limitsTheConnectionsOfConcurrentCallsAndStatusQueries`, which is new, and `sharesConnectionLimitBetweenCallsAndStatusQueries`. Calls alone use three of four connections if the provider has a status query. |

These test one module each, where the reproductions ran processes.

## Bugs of the second user trial

Each fix was disabled in a copy, and its tests were seen to fail.

| Bug | Disabled | Failed |
|---|---|---|
| A leg is refunded twice | A failure skips what a scope has compensated; a success supersedes a compensation | `ScopeTest.laterFailureDoesNotCompensateAScopeAgain`, with a second `DELETE /room-1`; `CompensationChangeTest.successSupersedesACompensationAlthoughTheCodeHasNotAwaitedIt` |
| Tasks without a worker are invisible | Their count and filter | `ShardSummaryTest.countsTheRunnableTasksWhoseVersionHasNoWorker`, `OperatorAlertTest.reportsAndListsATaskWhoseTypeHasNoWorker` |
| A malformed signal strands a task | The retry at the timeout; `InvalidSignalException` | `SuspendedTaskTest.timeoutCompensatesATaskThatAMalformedSignalHasSuspended`; `codeCanSkipAMalformedSignal` |
| An upgrade's progress cannot be seen | The server's report; the CLI's column | `OperatorAlertTest.showsTheReleaseOfEachServerAndWorker`, which is new, because no test had asked a real server; `ClientCommandsTest.clusterStatusShowsReleasesAndTasksWithoutAWorker` |

The three cases of `LateLocalStepTest` failed in the same copy, with a constant epoch and without late compensations.
**One bug of the trial has neither a fix nor a test:** a signal wait that has lost `awaitAny` still consumes a signal, whose sender gets 201. Refusing it needs a request that the task can reject.

## An intermittent test

The new `TornManifestTest` assumed that two stores write the records of a flush in the same order, which RocksDB does not. One case failed 326 of 1,000 runs, after it had passed two complete
runs of the tests. It failed none of 1,000 after the correction.
