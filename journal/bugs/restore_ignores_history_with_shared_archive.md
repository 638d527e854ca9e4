# restore ignored --history with the parent's archive

Case: `restore_ignores_history_with_shared_archive`. Found by a model tester.

**How it showed.** The new ledger kept the parent's `first_version`, without a warning.

**Cause.** Reading stopped at the first chunk that the archive could share.

**Fix.** Nothing is shared if a source has the chunk before the parent's first one.

**Test.** `tests/TestRestoreAddsHistoryBeforeASharedArchive`, and the mutation `restore-source/history-not-extended`.

**Cost.** Such a restore copies the whole history.
