# A repeated import reports rows that a rule or `create` refused as executed (open)

Case: `import_rerun_reports_refused_rows_as_executed`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** plain use. Import a CSV file of plain rows, of which one is refused: a hold covers its container, or the principal has only `create` and the key exists. At least 1,024 rows follow it. Run the same command again, as after an interruption or the hold's release.

**Promise:** CLIENT-17 (docs/reference/import.md#running-it-again): a refused row gives exit 1, an unknown outcome exit 3. `ImportResult.SkippedCount` rows "were committed by an earlier call".

**Observed:** the second run counts all 1,500 rows as committed by an earlier run, none as refused or unknown, and exits with status 0. The row was never written. If the first run's output was lost with its process, nothing reports the missing row. 3 of 3 runs failed, for both refusals. The control, with the refused row among the last 1,024, exits with 1.

**Cause:** client/import.go:248-249 counts `request_expired` as committed for a row without traits, since "nothing can refuse a row without traits". Rules and `create` now can.

**Elsewhere:** `skipExecutedRows` (client/import.go:217-235) makes the same assumption under a context deadline, even for the last 1,024 rows. docs/reference/import.md names neither refusal.

**Fix hint:** count such rows as unknown, unless the ledger has never had a rule and the principal has `write` on their keys; or check them in the key's history.
