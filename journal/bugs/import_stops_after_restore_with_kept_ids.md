# An import stopped after a restore with kept IDs

Case `import_stops_after_restore_with_kept_ids`. A model tester found it in the first build of [the request identity](../decisions/150-one-request-identity.md).

**How it showed.** Each run ended with `ledger_restored` at a row that the old ledger had refused.

**Cause.** The row was void because of its order, and every restored ledger reported that as `ledger_restored`, which asks an import for `--after-restore`.

**Fix.** A ledger that keeps client IDs answers `request_superseded` unless the request has `first_ledger`, so the import counts the row as refused again.
