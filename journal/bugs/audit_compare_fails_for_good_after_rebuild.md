# After one disk replacement, `audit compare --archive` failed on a healthy cluster

Case: `audit_compare_fails_for_good_after_rebuild`. A model tester found it on release 0.3.0.

**How it showed.** Every comparison exited 1 with "the voters [3] have not attested every chunk". The same followed the replacement of a node that had been dead for over a minute.

**Cause.** The command required attestations that the node could never make. The remedy, `--allow-missing-attestations`, also excused a stopped voter.

**Fix.** If another voter has attested each of its chunks, a gap is listed without a failure when the node has attested a later chunk, or is no longer a voter ([387](../decisions/387-what-an-audit-covers.md)).

**Test.** The case, `TestComparisonMatchesAModelOfTheRange` and `TestAuditCompareExcusesAStoppedVoterOnlyOnceItIsRemoved`.

**Cost and limits.** The loss of one voter's attestation of an old chunk is listed as `implied`, and no longer fails the command.
