# Stalled proofs of a removed member excluded the members' proofs

Case: `stalled_proofs_exclude_members`. Found by a model tester, as a regression of [the limit on proofs](member_proof_exceeds_handshake_limit.md).

**How it showed.** 32 connections with a removed member's certificate each sent the header of a proof and no body. A wiped node refused the members' proofs with `is already reading 16 proofs`, and was not ready after 40 s.

**Cause.** A proof took one of 16 slots before its body arrived, and one sender could take them all.

**Fix.** The key of a certificate has at most one proof in progress. A further one is refused before it takes a slot. Memory is still bounded by 16 proofs of 1 MiB.

**Tests.** The case, and `transport/TestStalledProofsOfOneKeyOccupyOneSlot`. Mutation: `trust/one-key-occupies-every-proof-slot`.

**Cost and limits.** After a lost connection, a member's next proof can be refused for 5 s.
16 keys with node certificates [still occupy every slot](stalled_proofs_of_many_keys_exclude_members.md), and the holder of the key of a CA in `ca.crt` can issue those. The node then needs a member's `members.json`.

**How it ended.** The fix and the case were deleted with [the end of interoperation with 0.1.0 and 0.2.0-dev](../decisions/160-refusing-old-releases.md). The case `stalled_proofs_of_many_keys_exclude_members` covers what remains.
