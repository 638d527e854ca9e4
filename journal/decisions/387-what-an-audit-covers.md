# 387. What the verdict of an audit covers

**Problem.** `audit compare --archive` [passed a gap](../bugs/audit_compare_ignores_gap_in_archive.md), `export` [passed a short copy](../bugs/audit_export_accepts_range_beyond_end.md), and `compare` [failed for ever after a rebuild](../bugs/audit_compare_fails_for_good_after_rebuild.md).

**Decision.** A command succeeds only if its source has the whole selected range. A comparison fails for a present voter that has attested neither a chunk nor a later one, and for a chunk that nobody has attested. This replaces one choice of [184](184-every-voter-must-attest.md).

| Option for a rebuilt node | Verdict |
|---|---|
| The node attests the archived chunks that it authenticates | It must list all attestations to find its gaps, and read those chunks. It would sign for files that it never had, and a removed node could not do it |
| **A later attestation implies the earlier records** | Chosen. The header of the later chunk has the root of all of them. It needs no new object, and also holds for existing archives |
| Keep the flag | It also excuses a voter that has stopped |

A removed voter has no replica left to compare, so its gap is listed however long it was down. The limit of one minute made the replacement of a dead node fail every later audit.

**Cost.** A lost attestation of one voter no longer fails the comparison if a later one exists; it is listed. With `--to`, the command may list the attestations after the range to find a later one.
