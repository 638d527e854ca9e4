# `import --after-restore` voids its remaining rows when it follows a promotion (open)

Case: `import_after_restore_voids_rows_at_succession`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer (the rows are reported as executed, and no run executes them)

**Trigger:** one ordinary fault for a standby: the site is lost and `--accept-loss` promotes, during an `import --after-restore`. An old principal needs that flag for every import in a ledger that was once restored or promoted with a loss.

**Promise:** CLIENT-17 and CLIENT-22 (docs/reference/import.md#running-it-again): a repeated run executes exactly the remaining rows, and exit status 3 means that every row is executed. STANDBY-11.

**Observed:** of 150,000 plain rows, 1,000 exist. The first run follows the successor, and ends with status 3 and `no row remains to execute`. The second run says the same, and counts all but 1,024 rows as executed by an earlier run. 4 of 4 runs failed. In the control, the import is killed before it follows; the second run then gave 150,000 keys in 3 of 3.

**Cause:** client/import.go:155 fixes `first_ledger` once, but the stream follows the successor. That commits a void record for each row, including rows that were never sent. client/import.go:257 counts `ledger_restored` as unknown and continues. The void numbers also supersede the rows of the lost tail.

**Elsewhere:** any program that fixes `first_ledger` on a following client.

**Fix hint:** pin the import with `pinLedger`, as the outbox does, and stop at a succession. A new run then resumes at the first missing row.
