# A current client does not skip a node of 0.2.0 for a scan with a new option

Case: `scan_options_fail_beside_previous_release`. Found by a model tester on release 0.3.0.

**Class:** other broken promise

**Trigger:** plain use during a rolling upgrade, or after one node has gone back. One of three nodes runs 0.2.0. A current client that knows all three runs `scan --reverse`, `--keys-only` or `--count-only`.

**Promise:** UPGRADE-8 (docs/operations/upgrading.md#upgrade-one-cluster: "a current client skips nodes of 0.2.0"; docs/internals/clients.md: treat an `invalid_request` without a `part` "like a 421"). The manual states such a limit for the options of a watch, but not for those of a scan.

**Observed:** 13 to 26 of 60 scans exit 1 with `invalid_request: unknown query parameter`, although two upgraded nodes are ready (3 of 3 runs). All 20 puts of each run succeed. The control, with every node upgraded, has no failure. No answer is wrong.

**Cause:** The clients recognized a node of 0.2.0 only for a write with a session.

**Fix:** All four also recognize it by an `unknown query parameter` without a `part`, which needs no list of parameters.

**Test:** `TestConformanceOfTheFaultMatrix` and the case.

**Cost and limits:** If every node runs 0.2.0, such a read fails with `upgrade_required` instead of `invalid_request`.
