# Under a rate limit, every run of an import fails at the same line (open)

Case: `rate_limited_import_never_completes`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** plain use. A principal with `--requests-per-second 25` imports 1,200 plain rows into one node with the default flags, and repeats the command as the error advises.

**Promise:** CLIENT-17 (docs/reference/import.md#running-it-again): the same command executes exactly the remaining rows. The error says "the same command continues the import".

**Observed:** both runs ended with a timeout at line 1002, with 1,000 keys stored. 3 of 3 runs failed. The control without a limit completes. On three nodes at 20 a second, two runs of 8,000 rows ended at lines 2002 and 3002.

**Cause:** a batch has 1,000 rows (client/stream.go:19) and is admitted whole (internal/server/usage/limiter.go:43-46). Below about 32 requests a second, the debt exceeds the import's timeout of 30 s. A rerun sends every committed row again, because `skipExecutedRows` (client/import.go:225) acts only under a context deadline, and the node charges those rows again (internal/server/httpapi/stream_execute.go:58). So no run passes about 1,000 rows per node. A longer `--timeout` should avoid it, but neither the error nor the manual says so.

**Elsewhere:** `ledgerkv scan` of 1 KB values ended after 3,000 of 8,000 keys under the manual's example limit of 64 KiB/s (one run). KNOWN_ISSUES.md admits this only for `Idempotency-Key`.

**Fix hint:** renew the deadline by `Retry-After` after a rate limit's refusal, or size batches by the principal's limit.
