# A membership proof exceeded the limit of a handshake

Case: `member_proof_exceeds_handshake_limit`. A model tester found it in [the new proof](wiped_node_refuses_new_ca_after_finalize.md).

**How it showed.** After six or more replacements among five nodes, a wiped node refused every member of a second CA. No log named the proof's error.

**Cause.** The peer port reads 32 KiB from an unidentified connection, and each replacement adds 5.4 KB to the chain.

**Fix.** A proof's connection is exempt from that limit, but still counts among the 256 unidentified ones. Its certificate must name the sender, which was checked only on later requests.
At most 16 proofs of 1 MiB are read at a time, and one is decoded. The receiver logs `refused a membership proof` with the cause, at most every 10 s.

**Tests.** The case, and `transport/TestMemberProofIsAcceptedWithinItsLimitsOrLogged`. Mutations: `trust/proof-has-the-handshake-limit` and `trust/proof-count-is-unlimited`.

**Cost and limits.** The holder of a node's certificate from a CA in `ca.crt` can occupy [one of those buffers](stalled_proofs_exclude_members.md).
A chain of about 190 such replacements exceeds 1 MiB. The node then needs a member's `members.json`.

**How it ended.** The fix and the case were deleted with [the end of interoperation with 0.1.0 and 0.2.0-dev](../decisions/160-refusing-old-releases.md). The case `wiped_node_refuses_new_ca_after_finalize` covers what remains.
