# 82. Review of upgrades, restores, answers and access

This review is model-labelled. The reviewer wrote none of the code, listed the promises from the user docs, and tried them on real
processes, with the binary of release 0.1.0. Every fault was in a combination of features that different authors had written.

## Faults that were fixed

| Input | Result | Test |
|---|---|---|
| `recover --history` with an archive that is ahead of the survivors and has a damaged increment | It succeeded without a warning, and lost the later writes | `TestRevocationAfterADamagedIncrementStaysInForce` |
| A revocation after a damaged frame, a forged frame or a damaged increment, with `--to` or `--accept-loss` | The revocation was dropped with a warning. All intact frames are now searched | The same, and `TestRevocationAfterDamageStaysInForce` |
| `restore` on a machine whose clock is 1,000 days ahead | Every later record had that time, because restored nodes skip the check of `created_at`. It is now the time of the last kept record | `TestNewLedgerInheritsEveryOutcomeAndVerifies` |
| `backup` of a ledger that 0.1.0 restored, before its first snapshot point | It failed after a minute. The test that covered this had been deleted | `TestSecondRestoreWithoutASnapshotNeedsConsent` |
| `as_of` among the records that 0.1.0 restored | A scan returned 1 of 51 keys as the whole state, and a get answered 404 | `TestHistoryOfALedgerThatTheFirstReleaseRestoredIsIncomplete` |
| `scan` while some nodes run 0.1.0 | It failed if the client had selected such a node | `TestReadAsOfSkipsNodesThatLackTheParameter` |

**Wrong guess:** that a ledger whose times 0.1.0 had moved into the future could not start after a restore. It starts, with an alarm.
The reason is the skipped check that caused the third fault, so making restored nodes check `created_at` would have been the wrong fix.

## Trials that passed

- **54 random sequences of 12 steps**, each from three nodes of 0.1.0, with and without TLS and a pruning archive. A step replaced a binary in
  either direction, finalized, wiped a disk, replaced a member, imported, backed up with either binary, or restored or recovered with other chunk
  sizes and archives. After each step, a model checked every node's history, `as_of` scans and multi-gets, statuses, retries, discarded IDs, revoked
  tokens and receipts, and one watch. Both verifiers checked the receipts, and the ledgers without an archive. 24 sequences used the new engine.
- **The conversion from Pebble**, with 105,000 keys and ten kills after the finalize step; then a disk from before that step, a backup and a restore.
- **Scans while keys moved:** 100 of 100 were exact, during an upgrade and after restarts. Of 6,865 status answers, none was stale.
- **Clocks**, shifted by a build overlay of package `time`: a leader 1,000 days ahead or 30 minutes behind moved no record time, and raised the alarm.
- **Access:** a client CA without usage limits on the peer port, four foreign credentials from the admin of a prefix, twelve requests to a node
  without a majority, and 200 bad tokens, which were all counted and gave about 20 log lines without the token.
- **About 50 empty, repeated or contradictory parameters, headers and flags** had their effect or were refused. An empty `Ledger-Id` counts as absent.

## Tests that had failed once

`TestKeysAndValuesSurviveEveryExportAndImport` failed in 1 of 36 runs, with 1,230 of 1,500 transactions. A commit is acknowledged before its record is
in the chunk file, and the test exported at once. The export names the version that it covers, so the test was wrong; it now waits for the files.

`TestHistoryBeyondTheLocalRetentionIsInTheNewArchive` passed 36 of 36 runs. Both failures lacked version 1, and precede the commit that lets `recover` read the new cluster's archive.

## Changed tests

| Test | Judgement |
|---|---|
| `TestSecondRestoreWithoutASnapshotNeedsConsent` | Deleted without a replacement for the refusal; restored |
| `TestDamagedChunkIsRepairedFromPeer` | Accepted an empty read and any error; it has a lower bound again |
| `TestH32IsolatedLeaderHoldsBoundedMemoryAndStepsDown` | Had lost its 256 KiB values; it runs both sizes. The tests of admission bound the held requests |
| `TestProofOpensLogarithmicallyManyChunks` | The first proof may open twice as many chunks, to authenticate them; accepted |
| `TestReplaceChunkRejectsInvalidCopies` | A copy that cannot be authenticated is installed, but never read; accepted |
| `TestCrashDuringRebuildLeavesTheOldStoreOrTheNew` | Compares the state hash instead of the position; accepted |
| The simulator's clock fault | A jump of more than 20 minutes forward now moves all clocks, and no longer one; accepted |
| All others | As strict as before |

## Left as it is

- A peer of 0.1.0 sends no clock reading and counts as agreeing, so a leader's wrong clock still moves record times during an upgrade.
- A survivor's write-ahead log is read only up to its damage, so a revocation after that point is unknown. `recover` reports the damage.
- `recover` of a ledger that 0.1.0 restored needs `--accept-unsigned-state` until a signed snapshot exists.
- An `as_of` scan took about 1.4 ms per returned key at a version 110 transactions of 991 writes old (shared machine).
