# A replacement by nodes of an earlier release discards the last copy of a chunk (open)

Case: `earlier_replacement_discards_last_copy`. It was known as a limit of [the check of a removal](bug-replacement_discards_last_copy_of_isolated_member.md), and a model developer reproduced it.

**How it shows.** Only node 3 retained a chunk whose archived copy was damaged. It stopped during `member replace 3`. With a leader and a replacement of 0.2.0-dev it was removed, and no member returned the first write.
With current nodes it stays a voter. Release 0.1.0 was not tried, nor was a cluster in which only one of those two nodes is old.

**Cause.** That release removes the replaced node without reading the archived copies.

**Fix.** None was attempted, because the case was written just before the release.
