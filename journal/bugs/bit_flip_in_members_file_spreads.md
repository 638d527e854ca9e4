# One inverted bit in members.json spread to every node

Case: `tests/cases/01-store/bit_flip_in_members_file_spreads.py`. A model tester found it on commit 1ef112a.

**Symptom.** A raised `version` reached all nodes, which then ignored real changes. A new member was refused, and removed nodes completed a recovery query that lost a committed write.

**Cause.** The file had no checksum, known memberships are ordered by that number alone, and nothing compared one with the ledger.

**Fix.** The file has a checksum (package `checkedjson`), and the node refuses a damaged one. Unknown names are refused too, so a file of an earlier build cannot lose `previous`.

A value that has already spread is corrected. A true known membership has a committed record, so after a linearizable read the ledger either confirms it or refutes it.
The node then adopts the committed membership, or a newer one from its own log. Comparing without the read was rejected: a lagging node or a deposed leader can know a true membership that it has not applied.

**Limit.** A cluster that holds a false value is exposed until it has served once with this build.

**Tests.** `config/TestNoInvertedBitChangesTheKnownMembership`, `tests/TestFalseKnownMembershipIsCorrectedFromTheLedger` and `tests/TestInvertedBitInAnyFileStaysOnItsNode`.

**Cost.** One member of the file, and one linearizable read per start and per change of the members.
