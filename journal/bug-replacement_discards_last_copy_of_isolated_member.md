# The replacement of an isolated member discards its last copy (open)

**Found by** a model developer, as the limit of [the rule for lost members](bug-rebuild_ignores_cut_off_holder.md).

**How it shows.** Only node 3 retains a chunk whose archived copy is damaged. It loses all its links during `member replace 3`, and is removed. The first write then gets 503 on every member, which breaks the promise "Last copy".
A stopped node meets the same rule, and so does a holder during another node's rebuild. The case runs only the replacement of an isolated node.

**Cause.** A member counts as lost after 30 s without a connection to any other. No member can distinguish that from a destroyed machine.

**Why it is open.** Earlier fixes narrowed the rule to this condition. Waiting without a limit would block the replacement of every dead machine whose chunks might be the last ones.
A fix needs the operator's statement that the disk is lost, which changes the documented procedure. No code was tried for that.

**Test.** The case of this name, as an expected failure.
