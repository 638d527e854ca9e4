# After one disk replacement, audit compare --archive fails on a healthy cluster (open)

Case: `audit_compare_fails_for_good_after_rebuild`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** one ordinary fault. A node loses its disk, and the others seal and prune chunks before it rebuilds.

**Promise:** BRIEF-S3 (auditors require every replica's files to match). AUDIT-16 and docs/operations/archive.md#auditing state the behaviour.

**Observed:** `ledgerkv status` exits 0, and the rebuilt node attests new chunks. Every comparison for 30 s exits 1 with "the voters [3] have not attested every chunk" (3 of 3 runs). By the manual, the node never attests them. The control passes, and so does a rebuild from the peers' WAL.

**Cause:** internal/cli/auditcmd/compare.go:171 requires attestations of chunks that a rebuilt node never had. The remedy `--allow-missing-attestations` also excuses a voter that has stopped.

**Elsewhere:** by the manual, a dead node that is replaced after more than a minute.

**Fix hint:** a later attested chunk's header commits to all earlier records, so excuse a gap that the same voter's later attestation follows. Or have the rebuilt node attest the archived chunks that it authenticates.
