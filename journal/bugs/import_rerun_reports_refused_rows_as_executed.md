# A repeated import reported rows that a rule or `create` had refused as executed

Case: `import_rerun_reports_refused_rows_as_executed`. Found by a model tester on release 0.3.0.

**How it showed.** The second run counted all 1,500 rows as committed and exited with status 0, although one was never written.

**Cause.** The client took `request_expired` for a commit if the row had no condition, since nothing could refuse such a row when it was written. Under a context deadline it skipped rows on the same assumption.

**Fix.** A row counts as committed only with a transaction ID. A node finds the IDs of expired rows in the ledger, and the client prints each row that it does not find. [401](../decisions/401-an-import-finds-its-rows.md) has the options.

**Test.** `tests/TestInterruptedImportsReportWhatTheLedgerHolds` and `client/TestImportOmitsOnlyTheRowsThatANodeHasFound`.

**Cost.** A repeated import reads its records, from the archive if they are pruned. Against nodes of 0.3.0 it exits with status 3 beyond 1,024 rows.
