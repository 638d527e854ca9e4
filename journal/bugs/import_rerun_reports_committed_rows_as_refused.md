# In a restored cluster, a repeated import reported committed rows as refused

Case: `import_rerun_reports_committed_rows_as_refused`. Found by a model tester.

**How it showed.** The second run of 3,000 rows listed 1,976 as refused.

**Cause.** `countResult` recognized the import's rows by comparing client IDs, and in a restored ledger theirs has a tag.

**Fix.** The spool records whether a row has its own request ID, so nothing compares IDs. A sibling was found by reading: without `--after-restore`, a row with its own tagged ID overtook the row that stopped the import. `selectOrderedPrefix` now separates them whether or not the tag may be taken, and a retained outcome no longer counts as proof that the ledger accepts the untagged ID.

**Test.** `tests/TestImportExecutesEachRowOnceAcrossRestores`, with the mutation `outcomes/own-id-overtakes-stopped-row`.

**Cost.** A rerun of a file that mixes rows with and without their own IDs takes a round trip per change until its first new row commits.
