# Known failures of other systems

Each row is a failure that HBase, Kafka, Kudu, Accumulo, the Bigtable client, BookKeeper or ZooKeeper has had, and the
test that reproduces its conditions here. A *scenario* runs in `bin/rowshard-check faults`, and a *bug* is an `InjectedBug`.

| | Conditions | Tests |
|---|---|---|
| 1 | A reply is lost, and the range flushes, crashes or moves before the retry. | `RetryScenarioTest.retryReturnsOriginalOutcomes`; bug `NEW_NONCE_ON_RETRY` |
| 2 | One row is rejected while the replies of its neighbors are lost. | `RetryTest.lostReplyIsRetriedWithTheSameNoncesAndResults`, `RetryScenarioTest.retryReturnsOriginalOutcomes` |
| 3 | A retry arrives after its session has expired. | `RetryScenarioTest.requestOlderThanSessionStateIsRefused` |
| 4 | 100,000 clients come and go without `close`. | `RangeSessionsTest.hundredThousandShortLivedClientsLeaveNoState` (one range's memory; recovery time is not tested) |
| 5 | Appends to one row meet delayed and refused requests. | `RetryTest.appendsKeepTheirOrderUnderRandomFaults`; list rows in every history |
| 6 | A timed-out put arrives after a later one. | `RetryScenarioTest.delayedPutDoesNotOverwriteLaterPut`, `RetryScenarioTest.failedPutDoesNotOverwriteLaterPut` |
| 7 | Many threads increment during all kinds of flush. | `ClientApiTest.incrementsFromManyThreadsCountExactlyOnceDuringFlushes` |
| 8 | Completions and callbacks race `flush` and `close`. | `RowshardClientTest.writesRacingCloseEachGetACorrectOutcome`, `RowshardClientTest.callbackMayWaitForWritesReadsFlushAndClose` |
| 9 | A reply omits, repeats or invents rows. | `RetryTest.invalidReplyNeverYieldsSuccessOrNotApplied` |
| 10 | A server dies while location requests go unanswered. | `OwnershipScenarioTest.unansweredLookupsStayFewAndCachedRangesContinue` |
| 11 | Former owners reply late while a range moves back and forth and splits. | `OwnershipScenarioTest.locationCacheConvergesDespiteLateRepliesOfFormerOwners` (Rowshard has no merges) |
| 12 | All replicas lose their unsynced data. | `LogRecoveryTest.keepsCommittedGroupsWhenAllMachinesLosePower`; simulated fault `CLUSTER_POWER_LOSS`; bugs `NO_LOG_SYNC`, `NO_RUN_SYNC` |
| 13 | A sync fails although the data reached the disk. | `ReplicatedLogTest.leavesAReplicaWhoseSyncFailsAndReplaysTheGroupOnce`; simulated fault `DISK_ERRORS` |
| 14 | One follower is slow or paused. | `ReplicatedLogTest.switchesFromAStalledDiskWithoutMetadata`, `ReplicatedLogTest.avoidsAPausedFollowerAfterOneSwitch`; scenario `STARVE_SERVER` |
| 15 | A client disconnects while its appends wait for the disk. | `RetryScenarioTest.disconnectWithQueuedAppendsCorruptsNothing` |
| 16 | A flush fails while writes continue, and the server crashes. | `InterruptionScenarioTest.failedFlushReleasesNoLogRecord`; bug `FLUSH_REPORTED_EARLY` |
| 17 | Recovery meets an I/O error or corruption. | `LogRecoveryTest.doesNotTakeAnIoErrorForTheEnd`, `LogRecoveryTest.readsAnotherReplicaAfterCorruption`, `LogRecoveryTest.failsWhenASealedSegmentIsCorruptEverywhere` |
| 18 | An owner or the coordinator dies during a move, split or recovery. | `InterruptionScenarioTest.survivesPowerLossAtEachStep` |
| 19 | A recovering server dies while it writes a file. | `InterruptionScenarioTest.survivesPowerLossAtEachStep`; simulated fault `CRASH_IN_DISK_TASK` |
| 20 | Garbage collection cannot read the metadata. | `OwnershipScenarioTest.garbageCollectionDeletesNothingWhileMetadataFails` |
| 21 | Some replicas miss the fence, and the former owner resumes. | `LogRecoveryTest.fencesAnOwnerThatMissedTheFenceOnTwoReplicas` |
| 22 | A fenced replica restarts, and the former owner resumes. | `LogRecoveryTest.keepsTheFenceWhenEveryFencedReplicaRestartsWithItsOldDisk`; scenario `RESTART_FOLLOWERS_OF_PAUSED_OWNER` |
| 23 | A replica returns with an empty or old disk. | `LogRecoveryTest.takesTheLongestReplicaOnceAnEmptyDiskIsDeclaredLost`; scenarios `EMPTY_SERVER_DISK`, `OLD_SERVER_DISK` |
| 24 | A coordinator with an empty or old disk is left alone with a lagging one. | `UntrustedDiskTest.emptyOrOldDiskFormsNoQuorumWithALaggingMember`; scenarios `EMPTY_COORDINATOR_DISK`, `OLD_COORDINATOR_DISK` |
| 25 | A change of metadata exceeds ZooKeeper's transaction limit, and all members restart. | `ZooKeeperStoreTest.batchFarAboveTheTransactionLimitSurvivesARestartOfEveryMember`; scenario `RESTART_WITH_60000_RANGES` |
