# audit compare --archive says "ok" for versions that the archive lacks (open)

Case: `audit_compare_ignores_gap_in_archive`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** one ordinary fault. The archive loses a chunk together with its attestations, as after an expiry rule of the bucket or a partial copy. The auditor runs `audit compare --archive --trust`.

**Promise:** AUDIT-16 and ARCHIVE-10 (docs/operations/archive.md#auditing: "Every node that was a voter at the end of a chunk must have attested it"); BRIEF-S3.

**Observed:** without versions 89 to 178, the command exits 0 with "ok" and "node 1 attests 5 chunks between versions 1 and 538". With `--from 89 --to 178` it also exits 0, after comparing only versions 179 to 268 (3 of 3 runs). The control, which deletes only the attestations, exits 1. So deleting the chunk too turns a failure into a success. `audit verify` does report such a gap.

**Cause:** internal/storage/archiveaudit/audit_voters.go:72 (`findMissingRanges`) considers only the listed chunks, and `CompareAttestations` (audit_attestations.go:52) never checks that they are consecutive or cover the range. audit_attestations.go:124 then compares the first chunk after the range, which defeats the guard "nothing was compared".

**Elsewhere:** with `--to` beyond the end of the archive, `compare --archive` and `extract` exit 0 (seen once), although `verify`, `replay` and `compare` of directories fail. A lost start of the archive takes the same path (code reading).

**Fix hint:** apply `checkChunksAreConsecutive` (internal/cli/auditcmd/extract.go) from the first available version or `--from`.
