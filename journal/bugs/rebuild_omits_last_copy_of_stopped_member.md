# A rebuild omitted a chunk whose holder was stopped

Case: `rebuild_omits_last_copy_of_stopped_member`. A model developer reproduced it from a lead.

**How it showed.** Only nodes 1 and 3 retained a chunk whose archived copy was damaged. Node 1 was wiped while node 3 was stopped, ended its copy after 30 s, and did not fetch the chunk when node 3 returned.
After the wipe of node 3, the first write got 503 on every node.

Its cause, fix, tests and cost are those of [the replacement of an isolated member](replacement_discards_last_copy_of_isolated_member.md).
