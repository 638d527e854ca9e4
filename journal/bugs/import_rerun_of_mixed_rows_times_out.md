# A repeated import of mixed rows sent two rows per round trip

Case: `import_rerun_of_mixed_rows_times_out`. Found by a model tester.

**How it showed.** The second run of 2,000 rows took minutes with round trips of 100 ms. It was a regression of [an earlier fix](import_rerun_reports_committed_rows_as_refused.md).

**Cause.** Only a new commit showed that no row of the import would get `ledger_restored`. Until then a request ended before each row with its own ID, and a rerun has no new commit.

**Fix.** For a mixed batch, the import asks `/v1/whoami` with `Ledger-Find-Request` whether its last row has executed, and otherwise bisects. Rows before an executed one need no separation.

**Test.** `tests/TestRepeatedImportOfMixedRowsSendsBatches`, with the mutation `outcomes/executed-rows-are-sent-in-pairs`.

**Cost.** A request header and a response field. A mixed batch takes one read, or up to eleven where the executed rows end. Earlier nodes ignore the header, so a rerun on them stays slow, as do new mixed rows with `--after-restore`.
