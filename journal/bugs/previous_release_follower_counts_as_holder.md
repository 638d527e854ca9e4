# A new leader counted a follower of release 0.1.0 as a holder

No case script. A lead from a model tester's reading.

**How it showed.** With a chunk missing on a 0.1.0 follower, a removal sent through that follower removed the last holder.

**Cause.** A 0.1.0 node never says that its ledger is incomplete, and the leader took silence for completeness.

**Fix.** An upgraded node that receives a removal verifies the copies. For a removal that a 0.1.0 node forwards, the leader counts only upgraded voters, and otherwise refuses with the advice to use an upgraded node.

**Failed attempts and limits.** A leader cannot tell a node of commit 1ef112a from this release, so a removal through such a node gets only the leader's check of the markers.

**Test.** `tests/TestRemovalBesideThePreviousReleaseKeepsTheLastHolder`, `membership/TestUnverifiedRemovalNeedsVotersThatReportTheirChunks`.

**Cost.** Some removals through a 0.1.0 node are refused.
