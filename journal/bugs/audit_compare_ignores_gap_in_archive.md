# `audit compare --archive` said "ok" for versions that the archive lacked

Case: `audit_compare_ignores_gap_in_archive`. A model tester found it on release 0.3.0.

**How it showed.** Without a chunk and its attestations the command exited 0, also for exactly that range. It and `extract` also accepted a `--to` beyond the end.

**Cause.** Only the listed chunks were examined, and nothing compared them with the range.

**Fix.** The chunks must be consecutive from the start of the range or the ledger through its end, by the check that `extract` had. Both commands read the last selected record, because the name of an open chunk does not show its end ([387](../decisions/387-what-an-audit-covers.md)).

**Test.** The case, and the seeded `TestComparisonMatchesAModelOfTheRange` with two mutations. The model found that the first fix still passed a range without any chunk.

**Cost and limits.** After `accept_loss_through`, a comparison needs a `--from` after the gap.
