# 93. The cost of CI, and what a full run found

`.ci/run` had not been run whole for about 160 commits. It stopped at its first failed step, so each failure would have cost another run.
All times below are from a shared host: 12 to 32 cores, at a load average of 30 to 125 from other work. They rank the steps, and predict no wall time.

## Where the time went

| Step, one run | Wall, s | CPU, s |
|---|---|---|
| `go test ./...` | 279 | 1,395 |
| `go test -race -short ./...` | 404 | 3,511 |
| 140 mutations | 184 | 1,263 |
| Release check, with four cross-compilations | 268 | 781 |

Only the rejoin search and two other tests did less under `-short`, so the race detector repeated nearly everything.

| Change | What it removes | Why nothing is lost |
|---|---|---|
| The process tests run once, with `-race` | One run of 205 s | Their servers are built without `-race` in either case |
| `-short` runs a tenth of the simulator's seeds, and 10 of the engine's 40 | Most of the 209 s that the simulator's seeds took | Every seed still runs without the detector. A simulator seed runs one goroutine at a time. The engine's seeds do not, so its races get 5 concurrent seeds instead of 20 |
| From 16 cores, lint, release and mutations run at once, and then both kinds of tests | Idle cores: 109 s of the process tests are serial | |
| The unit test of the mutations type-checks them, in 2 s | A full mutation run to find a stale one | |

Running all five steps at once was rejected, because sixteen compilers would compete with the tests' real servers. So was making the chaos and soak
tests parallel: on two cores their fixed windows would hold too few commits.

The first whole run from cold caches took 115 core-minutes and 24 minutes, without concurrent steps, since it started on 12 cores. The engine's seeds were not yet reduced.
The second, with concurrent steps and warm dependencies, took 107 core-minutes and 16 minutes at a load average of 40 to 80.
The third took 122 core-minutes and 6.4 minutes. The fourth, from cold build caches, passed in 143 core-minutes and 10.5 minutes.

## Faults of the product

| Symptom | Cause | Test |
|---|---|---|
| Every watch of a node ended with an internal error after half a second without a commit | A wait's context and the loop report the same deadline, with different errors. The watch reader continued after only one of them | `TestWorkerDeadlineIsATimeoutEvenIfTheLoopIsLate` |
| A watcher counted one transaction more than the ledger has | A reader could queue a transaction before the event with the start position | `TestFirstEventIsTheStartPositionEvenIfTransactionsAreQueued` |
| `backup` of 0.1.0 failed on a finalized cluster | It verifies each table, and deltas had become paged tables. A caller that does not state its cluster version now gets no snapshot. A restore replays the records of such a backup anyway. A query parameter would have been refused by nodes of 0.1.0 | `TestUpgradeKeepsEvidenceValidInBothVerifiers` |
| `restore` refused snapshot interval 2 | Its trial of the options had no parent, so the minimum of a new ledger applied | `TestNewLedgerInheritsEveryOutcomeAndVerifies` |

The first two passed in other runs of the same tests, and looked like flaky tests. The last looked like an outdated test.

## Faults of the tests

| Symptom | Cause |
|---|---|
| The forgery of a term failed on a snapshot of 0.1.0 | It had been rewritten for paged tables only. It now edits both formats |
| `cosign` died with "receive on synctest channel from outside bubble" | A pooled zstd decoder holds a channel, and passed from one test's bubble to the next |
| A recovery from the WAL failed on a RAM disk only | 450 writes made so many batches that the first segment was trimmed. The test now has a fifth of the writes, chunk size and snapshot interval |
| A fenced client's write succeeded | It had discovered the other members of its own ledger |
| A scrub seemed not to end within three processes | By the processes' durations, it ended between the last look at the metrics and the exit. The test now also reads the saved position |
| The benchmark rejected a history page | A busy node may end a page early. The check now requires a non-empty run of the newest entries, with the right `has_more` |

No step runs a whole server under the race detector. One 40 s chaos run with 84 faults and one 15 s run of the production profile, built with `-race`, reported no race.
