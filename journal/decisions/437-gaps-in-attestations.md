# 437. What excuses a gap in the attestations

**Problem.** [387](387-what-an-audit-covers.md) excused a gap without a check, so [one key could alter a chunk](../bugs/audit_compare_accepts_chunk_of_one_voter.md).

| Option | Verdict |
|---|---|
| Undo 387 | Every audit after a rebuild would fail again |
| Require a majority's attestations | Two rebuilds in turn would fail for ever, and it shows nothing about the node with the gap |
| **Hash the records from the gap through the header that the node has attested** | Chosen for a present voter. It proves what the report states |
| **A majority's attestations, or else its signatures** | Chosen for a removed voter, which has no later header |

No voter attests the open chunk. A `--to` within it is therefore incomplete, unless directories are compared too. Checking its signatures instead was rejected, since that is `verify` and compares no replica.

**Cost.** An implied range is read twice. A lost chunk between a gap and the later attestation fails the comparison, also outside the selected range.
