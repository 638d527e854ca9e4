# Flaky tests

Figures are from five separate 8 vCPU machines.

## Problem

CI refused a submission because `TestChangeThatLosesTheMajorityIsRefused` failed once. The service shows only the end of
the output, and that was a node's log, so the assertion was unknown.

## Method

The whole suite ran in loops, in these shapes: plain; `-race -short`; `GOMAXPROCS=32 -p 32 -parallel 32`; on two cores;
beside eight busy loops and a `dd conv=fsync` loop; and with stalls. For stalls, a script sent SIGSTOP to a random
quarter of the test's processes about once a second, for up to 600 ms. Packages with real timers (`client`, `transport`,
`api` and others) were also stopped every 3 to 100 ms. The tests in `tests/` were read for checks that follow an
asynchronous step.

## Causes

| Test | Failures before | Cause | Change |
|---|---|---|---|
| `TestChangeThatLosesTheMajorityIsRefused` | 123 of 1,200, six processes per machine | Product: the status said `removed` before the marker file was written, and the test then killed the node | The role is reported after the write |
| `TestRestoreAndRecoverFollowTheMembers` | Once, on two cores; 42 of 100 when polling without a delay | Product: the status dropped a leaving member when its handover was appended. Killing it then left one of two voters, for good | The member is listed until the change is settled; 0 of 300 with the same polling |
| `TestH26CrashAtEveryWriteIsCompletedFromAnotherPeer` | Once, a hang of 10 minutes on two cores | Pebble's `MemFS.Link` takes its clone lock for reading twice, and a `CrashClone` came between | `internal/crashfs` serializes the two |
| `TestFleetStatusUsesEachClustersCredentials` | Twice, with stalls | Test: an election during the query makes `unavailable` the right answer | `repeatAfterElection`; the same assertions on a run within one term |
| `TestS3ArchiveThatHangs` | 2 of 3 runs with `-race` | Test: it expected an archived snapshot as soon as pruning had resumed, but the two retry independently | It waits for the snapshot |
| `TestRollingRestartGivesClientNoError` | 4 runs, with 64 or more parallel tests on eight cores | Test: the host committed 114 of 300 offered tx/s, and the backlog outlasted the drain timeout of 10 s. The longest commit gap was 1 s | Drain timeout of 2 minutes; a commit gap of 10 s still fails |
| `TestIdleLeaderIsNotReadyOnceItsMajorityHasExited` | Once, with 128 parallel tests | Test: one status request exceeded 1 s | `getStatus` repeats a request that timed out; the archive tests use it too |
| `TestWatchOverHTTPAndTheCommandLine` | 5 runs, with 32 or more parallel tests on eight cores | Test: its 48 writes took 93 s, and the server disconnected the stalled watchers after 30 s, as it should | It no longer runs in parallel with other clusters |
| `TestBenchChecksWatchersAndHistoryReads` | Twice, with 128 parallel tests | Test: almost nothing committed in its window of 2 s | The same, and a drain timeout of 2 minutes, because unsent requests make `bench` fail |
| `TestFollowerBehindTheWALCatchesUp` | Once, with 128 parallel tests | Test, by inference: a node that flushes while its scrub pins the snapshots keeps expired manifests until its next flush, and none came. With the pin prolonged to 2.5 s, 3 of 8 write counts gave that difference. A late release of the catch-up's lease, the first guess, gave none | Up to three more flushes if the oldest manifests are the only difference |
| `TestDevServesCommandsAndResumes` | None; found by reading | Test: `audit verify` needs a checkpoint on the audited node | It first gets a receipt there |
| `TestChaosWithArchive` | None in these runs | The check required pruning only if some node had begun | See below |
| `internal/simulation` under `-race` | Once, on two cores of a loaded machine | It takes 298 s on eight cores, and the default timeout is 600 s | `.ci/run` passes `-timeout 30m` |

A wrong guess: `TestStreamExecutesInOrder` got `repeatAfterElection` too, on the belief that an election ends a stream.
The forwarder resubmits instead, and the repetition would have hidden lines that an election reordered. A review found
this, and the test is as it was.

Six mutations also stopped compiling after a rename. `go test ./internal/mutation` checks only their anchors, so only
`go run ./internal/mutation` showed it.

## Pruning in `chaos --archive`

| Option | Verdict |
|---|---|
| A longer run or a smaller snapshot interval in the test | Rejected: it changes the workload, and a slower host fails again |
| Accept "nothing to check" if the ledger is short | Rejected: the test would check nothing on a slow host |
| Read each node's last prunable version from its newest delta, and require every sealed chunk through it to be pruned | Chosen. It is stricter than "at least one chunk" |
| After the faults, write up to 2,000 more records if that makes a chunk prunable | Chosen too, so that the test's run always reaches pruning |

The run also waits for the first archived snapshot, which the test required and nothing guaranteed.

## Results

| Runs | While the causes were being removed | At cbb2500 |
|---|---|---|
| Whole suite, all shapes | 6 of 54 failed | 0 of 12: 2 plain, 6 with 32-way parallelism, 2 on two cores, 1 under load, 1 with `-race` |
| `tests/` alone, with stalls or 64 to 128 parallel tests | 8 of 28 failed | Not repeated |
| `go run ./internal/mutation` | 1 of 6 failed | 0 of 2 |
| `TestChangeThatLosesTheMajorityIsRefused` | 123 of 1,200 failed before its fix | 0 of 110 |

Twelve clean runs do not exclude a failure rate of several percent. Most failures needed a load far above that of CI.

## Two changes that were undone

The independent review (journal 18) found two replacements slightly less strict than the tests that they replaced: the drain timeout of two
minutes (28926da) and the further flushes before the comparison of files (cfc40ea). Both are reverted. Their causes remain. A stalled machine can
exceed the drain's 10 s. A node that flushes during a scrub keeps its expired manifests until its next flush; it should remove them when the scrub ends.
