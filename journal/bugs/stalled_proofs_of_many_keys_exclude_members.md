# Stalled proofs of many keys exclude the members' proofs

Case: `stalled_proofs_of_many_keys_exclude_members`. A model developer reproduced it from the limit of [an earlier fix](stalled_proofs_exclude_members.md).

**How it showed.** 32 connections, each with its own key and a node certificate of a CA in `ca.crt`, sent the header of a proof and no body. A wiped node was not ready after 40 s in one run, and needed 6.9 s in another.
With longer pauses between the reconnections it needed 4.5 to 13.5 s, against 0.4 s beside 8 keys. The case depends on a race, since a member can win a slot whose proof has just timed out.

**Cause.** A stalled proof keeps one of the 16 slots for 5 s, and the node refuses the newest proof.

**Failed attempt.** A 15th incomplete proof closed the oldest one. The case passed, but fewer keys then [excluded members on a slow link](reconnecting_stalled_proofs_close_slow_member_proof.md), so the change was reverted.

**Not tried.** Closing the connection that has been silent longest. By reading, senders that reconnect within milliseconds are always more recent than a member's last packet on a slow link.
A preference for proofs that have sent part of their body would cost a stalled sender one byte.

**How it ended.** Membership proofs were deleted with [the end of interoperation with 0.1.0 and 0.2.0-dev](../decisions/160-refusing-old-releases.md), together with the check of cluster version 1 that needed them. The case keeps its 32 connections, and the node was ready after 2.7 s.
