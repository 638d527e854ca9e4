# Stalled proofs that reconnected closed the proofs of members on a slow link

Case: `reconnecting_stalled_proofs_close_slow_member_proof`. Found by a model tester, as a regression of [an attempted fix](stalled_proofs_of_many_keys_exclude_members.md). No release had it.

**How it showed.** 15 keys with node certificates each stalled a proof, and reconnected when the node closed it. A wiped node whose members' links carried 8 kB/s did not rejoin in 40 s.

**Cause.** A 15th incomplete proof closed the oldest one, whose sender reconnected and closed the next. A member's proof needed 1 s, and was closed before it had arrived.

**Fix.** That change is reverted: the node refuses a 17th proof, and closes none.

**Test.** The case.

**Cost.** 16 keys can occupy every slot again.

**How it ended.** The fix and the case were deleted with [the end of interoperation with 0.1.0 and 0.2.0-dev](../decisions/160-refusing-old-releases.md). The case `stalled_proofs_of_many_keys_exclude_members` covers what remains.
