# A stalled voter of 0.2.0-dev blocked a catch-up

Case: `stalled_previous_voter_blocks_catch_up`. A model developer reproduced what [the earlier fix](voter_stalled_during_hash_blocks_catch_up.md) had left.

**How it showed.** The disk of a voter of 0.2.0-dev stalled while it hashed the base that another node had copied. No write committed for the 75 s observed.

**Cause.** That release answers "pending" for a stalled hash, and the receiver waited for it without a limit.

**Fix.** A voter that would report a stall says so in a response header. A catch-up gives any other voter as long again as the copy took, plus 20 s. The copy is then unconfirmed, so the node votes and does not serve.
The later confirmation has no limit, and neither has a wait in which some voter contradicts the copy. In the case, a write committed after 28 s.

**Tests.** `cosign/TestPendingVoterThatReportsNoStallIsAwaitedForALimitedTime`, and the mutation `state-hash/unmonitored-voter-stays-pending`.

**Cost.** During an upgrade, a voter of 0.2.0-dev that is only slow can cause a second hash of the state before the receiver serves.

**How it ended.** The fix was deleted with [the end of interoperation with 0.1.0 and 0.2.0-dev](../decisions/160-refusing-old-releases.md). The case now has a voter of 0.2.0.
