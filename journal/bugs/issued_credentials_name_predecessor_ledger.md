# After a promotion, `principal add` and `rotate` write credentials that no node accepts

Case: `issued_credentials_name_predecessor_ledger`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** plain use. After a planned switch, an admin's old credentials follow the successor. That admin runs `principal add --output-dir` or `principal rotate --output-dir`.

**Promise:** STANDBY-10 and docs/operations/standby.md#promoting (the old principals keep their credentials); ACCESS-17 (docs/operations/security.md#managing-principals), by which a rotation loses no access.

**Observed:** both commands exit with status 0 and print `Use it with: --credentials DIR`. That directory has the successor's `endpoints`, the predecessor's `ledger_id` and no succession key. Every request fails with `wrong_ledger`, and the client cannot follow. The rotation has already dropped the working token, so the terminal stays out until someone edits `ledger_id`. 4 of 4 runs failed. The control, without the switch, passed 3 of 3.

**Cause:** internal/cli/operatorcmd/principal_issue.go:209 pairs `options.ResolveEndpoints()` with `options.LedgerID`, which is the configured ID and not the followed one.

**Elsewhere:** internal/cli/operatorcmd/certificate.go:139 compares the unresolved `options.LedgerID` with the cluster directory's ledger.

**Fix:** The new directory gets the ledger ID that the admin has followed, and the query of the members for a certificate compares that ID too.

**Test:** `tests/TestToolsFollowASwitch`.

**Cost:** None.
