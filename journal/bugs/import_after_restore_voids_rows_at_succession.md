# `import --after-restore` voided its remaining rows when it followed a promotion

Case: `import_after_restore_voids_rows_at_succession`. Found by a model tester on release 0.3.0.

**How it showed.** Of 150,000 rows, 1,000 existed, and two runs said that no row remained.

**Cause.** The import fixed `first_ledger` once, while its stream followed the successor. That committed a void record for each row, and the void numbers superseded the lost rows.

**Fix.** Every import is pinned to its ledger. It moves to a successor only if that reports the last transaction that the run has seen as committed, and then states the successor as `first_ledger`. Otherwise it stops, and the next run resumes at the first lost row.

**Test.** `tests/TestImportFollowsOnlyASuccessorThatHasItsRows`.

**Rejected.** Stopping at every succession, as the tester proposed, would have ended imports at a planned switch, which they survived before.
