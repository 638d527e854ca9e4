# A second reading of the changed tests

A model that wrote none of the changes read every existing test, simulator check and case script that was changed or removed between commits 1ef112a and 89fd733.
It asked of each whether the old test was wrong or outdated by a right fix, and whether the new one is as strict. A verdict rests on reading unless it names a run.

## Weaker than before, and now tightened

Each edited test passes.

| Test | What was lost | Edit |
|---|---|---|
| `TestBackupModel` | New steps and one more random draw replaced the sequence of every seed | Each seed runs twice: `N` with the original steps and draws, and `N-extended` with the new ones. The seeds named in the bug files are extended ones |
| `requireWritesThrough` | It rightly accepts `request_expired` beyond 1,024 outcomes, but also counted writes that the restore had dropped | Only kept writes count. That eviction caused the one observed failure remains an inference |
| `TestMinorityOfClocksDoesNotMoveTheTime` | It no longer checked readings that have not settled | It checks both states. The time may be unknown at first only if a clock is wrong |
| `TestDelayedReadingIsIgnoredAndCorrectedClockIsFollowed` | The rewrite dropped the peer without a reading, and the extrapolation during silence | Both are back. A delayed reading is now ignored for 2.5 to 5 s instead of 5 s, which is the product's change |
| `TestCrashAtEachStepOfPruneAndSkip` | An incomplete store could start at any version | Its start must lie in the deferred range, and the sealed chunks that it has passed must be detached, not deleted |
| `TestInspectionStoresWhatTheNodeStillHas` | The uploader could have restored all five objects | The inspection alone must restore all but the last chunk |
| `TestDivergedEntryChangesNothing` | Two rows went, because replicas now apply a committed record that contradicts the snapshot interval. Nothing checked the error log that replaces the refusal | The test that took over those rows requires it |

## The old test was wrong

- **`TestH15RequestTableAfterCatchUpAndExpiry`.** A batch without requests that takes a clock step adds no idle time, so the result depended on the phase of such batches.
  With the removed delay set to each of 17 values from 0 to 4 s, the test passes for 4 values on 1ef112a (0.5 to 1.25 s) and for 3 now (0, 0.25 and 0.75 s).
  Every failure is an outcome that is retained longer, which docs/internals/architecture.md allows. The 25 steps and all assertions are unchanged, and both of its mutations are killed.
  The new form still depends on timing: it fails on 1ef112a.
- **`TestBackupAndRecoverFromPrunedNodes`.** Pruning does not wait for an archived snapshot, and did not on 1ef112a, but the test needs one. The wait establishes that precondition. No assertion changed.
- **`hasConverged`.** It compared replicas while one had an entry left to apply. The added condition must hold within the same timeout, so it is stricter.
- **`TestCheckConfirmation`.** One row accepted a commit that no voter set held. That input now expects a refusal, and an accepted row remains.
- **`audit_misjudges_pruned_directory_by_path`.** `audit members` had no output that could fail. The changed script fails on 1ef112a for both of the real causes.

## Outdated by a fix, and as strict

- `rebuild_accepts_unconfirmed_files` and the forging helpers also forge the tag, so the edit is harder to find. The script fails on 1ef112a.
- `TestEachMemberReadsAChunkBeforeItPrunesIt` replaces a test of the shared check, which was the bug. The other test of the removed file moved unchanged.
- The tests that give `--accept-missing-history` or `--upgrade-location`, and `TestSecondRestoreWithoutASnapshotNeedsConsent`, keep their assertions behind the new refusals.
- `TestProtocolErrors`, `TestDecoderRejectsAmbiguousInput`, `TestImportClientIDIsStable`, `TestLastHolderOfOldChunksIsNotRemoved` and `TestParseGenesisRejectsInvalidInput` expect a new status, text, type or limit.
- The starvation tests mark their rounds as loaded, and a new test covers rounds without load. The simulator's timeout grows only in the new runs with long latencies.
- The other changes are added rows, added tests and fixtures.

## Guarantees that went with a fix

No edit of a test can restore these.

- **`TestCatchUpDoesNotCopyTheAlteredStateOfOnePeer`** used to require that the altered node repairs itself on its return. The rebuilt node's copy no longer counts as a second witness, so the test wipes the altered node as an operator would.
- **`TestFirstTermExceedsEveryTermDespiteTheClock`** lost the row in which the time of the source's newest record stands in for a clock that is behind. `selectFirstTerm` no longer reads that time.
  The term still exceeds the source's, but with such a clock it can be below that of an earlier restore of the same source, even if the source has later records.
- **`run_cases.py --expect-open`** repeats a case without a verdict up to three times. That includes one that exceeds 115 s or raises an exception, so an intermittent hang can pass. It prints each repetition.

## A later reading of the whole round

A model tester read the 264 removed lines of 59 existing test files, but not the hunks that only add lines. No seed had changed. Four changes were weaker and had no recorded reason.

| Test | Change | Outcome |
|---|---|---|
| `TestCopiedFilesNeedAMajorityOrNoContradiction` | It counted an unconfirmed copy only if a witness was missing | It counts every one again, and passes |
| `TestFirstTermExceedsEveryTermDespiteTheClock` | The margin of 2^20 terms had become 1,000 | It requires the whole margin again for a clock that is behind. A clock that is ahead of the terms is itself the bound |
| `TestOnePrincipalCannotKeepOthersFromConnectingOrWaiting` | It no longer requires that a further connection is refused | That refusal was [the bug](../bugs/status_connections_exclude_principals.md). `TestUnauthenticatedConnectionsTakeOnlyTheirShareFromPrincipals` checks both outcomes at the limit |
| `TestBackupModel` | It waits for the end of one archive alarm | The exemption stays. It covers one alarm that docs/operations/archive.md describes, which must end |

## A reading of the last changes

A model developer who wrote none of these changes read them. None needed an edit.

- **d4fb1145** makes both of its tests stricter. **e000ce6a** only adds tests. **230f37ab** adds rows and a test, and narrows the exemption described below.
- **8b23995a** passes a clock in `consensus/cluster_test.go`. It is nil unless a test sets it, and `NewNode` then creates one as before, so the existing tests are as strict.
- **From b0317196 to 90217f96**, no line of `openapi_test.go` or `round_trip_test.go` was removed or changed. The former gained a call with two assertions, and the latter is new.
- **`TestReorderedTableIsRefusedOrComplete`** is weaker than at 2b46e64a, with a reason. It accepts one error, for a table of one row with a cell `key`.
  That file has the form of `Sorted by,Container / Container,2026`, which `TestSecondPossibleHeaderIsRefusedWithBothLines` requires to be refused. The seeds and the check for lost keys are unchanged.
