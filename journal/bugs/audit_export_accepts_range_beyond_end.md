# audit export --to VERSION succeeds on a copy that ends earlier (open)

Case: `audit_export_accepts_range_beyond_end`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** plain use. An auditor exports an outdated copy with `--to` and a version beyond its end.

**Promise:** AUDIT-3 (commands report omissions) and AUDIT-12. docs/operations/audit.md makes the same request fail with a time, because "the copy may lack transactions".

**Observed:** exit status 0 with 100 of 200 puts. Standard error has only the usual "signed by a majority through version 103" (3 of 3 runs). `members` and `snapshots` exit 0 too, while `verify`, `replay` and `get` exit 1. The control passes.

**Cause:** audit/records.go:28: "versions.To may exceed the last version".

**Elsewhere:** an export whose whole range follows the end prints nothing and exits 0 (seen once).

**Fix hint:** fail if `--to` exceeds the last version, as `replay` does.
