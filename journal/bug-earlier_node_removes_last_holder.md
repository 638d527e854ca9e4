# A node of an earlier release removes the last holder of a chunk (open)

Case: `earlier_node_removes_last_holder`. It was known as a limit of [the check of a removal](bug-replacement_discards_last_copy_of_isolated_member.md), and a model developer reproduced it.

**How it shows.** Only node 3 retained a chunk whose archived copy was damaged. A follower of 0.2.0-dev accepted `member remove 3` under a current leader, and the first write then got 503 on every member. An upgraded follower refuses. Release 0.1.0 was not tried.

**Cause.** The node that receives the request verifies the copies, and that release does not read the archived ones. The leader does not repeat the check.

**Fix.** None was attempted, because the case was written just before the release.
