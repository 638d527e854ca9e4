# Stalled proofs of many keys excluded the members' proofs

Case: `stalled_proofs_of_many_keys_exclude_members`. A model developer reproduced it from the limit of [an earlier fix](bug-stalled_proofs_exclude_members.md).

**How it showed.** 32 connections, each with its own key and a node certificate of a CA in `ca.crt`, sent the header of a proof and no body. A wiped node was not ready after 40 s in one run, and needed 6.9 s in another.
With longer pauses between the reconnections it needed 4.5 to 13.5 s, against 0.4 s beside 8 keys. The case depends on a race, since a member can win a slot whose proof has just timed out.

**Cause.** A stalled proof kept one of the 16 slots for 5 s, and the node refused the newest proof.

**Fix.** At most 14 proofs, one for each other member of the largest cluster, may be incomplete. A further one closes the oldest, as a further unauthenticated connection does. Memory is still bounded by 16 proofs of 1 MiB.

**Tests.** The case, in which the node was ready after 1.7 to 3.2 s in four runs, and `transport/TestStalledProofsOfManyKeysLeaveASlotFree`. Mutation: `trust/many-keys-occupy-every-proof-slot`.

**Cost.** A member's proof must arrive before 14 newer ones are incomplete, or the member sends it again. Like the limit on connections, this protects against idle senders, but not against a flood.
