# 305. A second reading of the tests that changed after 508bc410

**Problem.** The new HTTP server, commit offers, retention, wide tiers, the copying of lost chunks and several package splits deleted or rewrote tests. Each replacement must be as strict as its predecessor,
and must hide no regression. A model reader, which wrote none of those changes, compared every test function and every mutation by name and content, whatever its file, and read each difference.
It also read the changes to the fault cases, the case lists, and the checkers of the simulator, `bench` and `chaos`. A verdict rests on reading unless it names a run.

The reading ends at commit eb6cebb3. The verdicts are those of [the previous reading](232-changed-tests.md). Two tests, one fuzz test and four of 742 mutations were deleted. No existing seed changed.

| Changed tests | Replacement | Reason | Verdict |
|---|---|---|---|
| Tests and mutations that moved with `node`, `backup`, `archive`, `store` and `httpapi`; new signatures; the paths of documents | The same assertions | Refactoring | As strict |
| `TestPutDuringAScanLimitsTheRangeThatItRecords` | A fake source with a real engine, and the same interleaving | It moved to `liverows` | As strict |
| The conformance tests of discovery and succession | A branch for a client without an outbox. The other clients run the same steps | Two more clients have those features | As strict |
| `TestHoldersOfLargeHeadersDoNotExcludeAnotherPrincipal` and its case; the handshake tests; four mutations of the HTTP server | 200 holders instead of 3 and 64; a further handshake shows the free slot | The server is new | As strict |
| `TestCommitWaitsForTheNearestMajorityOfSites`; the planner's rows; `TestSiteLiveness`; the pacing of a backlog | Lower floors, three more rows, no skip, and a further check | Commit offers | As strict |
| `TestNewReplicaSkipsNoDamagedChunk`, and half of `TestDeferredCopySkipsNoChunkThatAPeerMayHave`, expected a stall | They require the peer's damaged file byte for byte | The stall was the bug | As strict |
| The setups of `rebuilt_node_refuses_reads_before_lost_chunk`, `damaged_store_with_longest_log_blocks_elections` and `wipeTargetAndHoldCopy` | The same checks | The fault no longer occurred, or never had | As strict |
| `TestRebuildRestartsTheSequentialJobOfAScrub`; `TestLargeStepsAreEvenlyPaced`; the unknown write flag; the opened files of a ledger; a reader's links; the chunks after a skipped one | The same limits, and further cases | Changed behavior | As strict |
| `TestPositionsAreKnownDuringAStalledWrite`; the test of `deferred-gap-for-damaged-file`; `TestConformanceOfSuccessionOfASilentCluster` | A stalled creation of a file too; the test that has the damaged file now; concurrent calls | Two mutations survived in CI, and a client had a bug | As strict |
| The helper that shifts a clock in the fault cases | It waits for the vDSO mapping, and gives no verdict without it. The offsets and checks are the same | A race with `execve` | As strict |
| `FuzzFieldCounterFindsASectionAfterAnyInput`, and the mutations `fields-are-not-refused` and `large-header-is-not-preempted` | None | The resource `large_headers` is deleted | Obsolete |
| `TestVerificationOfCopiedFilesNeedsNoManifest` refused a contradicting manifest; two of its mutations | It refuses a well-formed delta of another state. The scrub must still report that manifest | A receiver derives its own manifests, and the [lists of hashes](164-table-hashes.md) cover the copied files | Justified |
| `TestRebuiltNodeIsNotReadyWhileAnOldChunkHasTooFewCopies` used a running peer that lacked a chunk | A stopped peer. The tests of `catchup.CopyCheck` cover a peer that answers without the chunk | Such a peer now repairs the chunk | Justified |
| `TestLeadershipFollowsTheClients` required a lower p99 after the transfer | A p99 below 1.5 round trips, and a quarter fewer bytes on the link | A remote write takes one round trip before the transfer too | Justified |
| `TestHedgeUsesStandbyConnection` required one probe | One to three probes, on one connection | A slow probe is repeated | Justified |
| `TestHistoryBeyondTheLocalRetentionIsInTheNewArchive` | It waits for the attestations before it stops the node | A race in the test; see below | Justified |
| The saved position in `TestResumedScrubKeepsItsEndAndItsAge` | It is after the live tables too, as the test assumed. The assertions are the same | The test failed once in CI. That a live table caused this is inferred from the code | Justified |
| The production profile's count of live keys and its limit of 40 runs; the simulator's limit of messages and rate of faults | Each differs only in a new run with retention, or for a node with wide tiers | New features | Justified |
| `TestManyFieldsAreChargedWhileTheyAreParsed` had four forms of request. Its replacement had only header fields | `TestMemoryDoesNotGrowWithTheFields` also has a body, announced trailers and trailer fields. The case `many_headers_exceed_memory_budget` passed with 293 of 1,200 MiB | None | Restored |
| The author check of `chaos` exempted every write of the retention principal | Only its cuts, and its deletes of users' keys | None | Restored |
| `TestWideTierDisplacesNoTail` took a twentieth of the memory away instead of a fifth, after 256 ingests instead of 128 | A fifth again, which passed 12 runs. The 256 ingests stay: with 128, the check finds 2% of the tails outside memory, and the reader did not examine why | A new store now starts narrow | Restored in part |

## The test that began to fail

The earlier form of `TestHistoryBeyondTheLocalRetentionIsInTheNewArchive` failed 1 of 10 runs on 508bc410, and 3 of 10 beside them on the new build, each time with a chunk that had no attestation yet.
So the race is old. With an idle client connection, one node took 109 to 116 ms to exit after SIGTERM on 508bc410, and takes 7 to 14 ms now (six stops each).
That delay probably let the attestation finish more often. Neither build waits for attestations when it stops, so this is no regression.

The reader ran eight mutations that had been rewritten or moved, and all were killed. No further reader has checked the restored tests.
