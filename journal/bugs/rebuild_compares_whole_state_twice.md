# A rebuilt node read its whole state a second time before it served, if a needed voter was away for more than 5 s

Case: `rebuild_compares_whole_state_twice`. A model developer wrote it for a known limit of [decision 325](../decisions/325-leases-at-every-voter.md).

**How it showed.** Node 3 of three copied and hashed 40 MB while node 1 was down. After that voter's return, it read 63 MB more before it was ready.

**Cause.** The node kept only the fact that its copy was unconfirmed, and discarded the hashes of the copied files.

**Fix.** It keeps the hash and the source of each such file in memory, and asks the voters about those again, by the rule of the copy itself. It hashes its whole state only if that fails.
The daily comparison is then no longer due because of those files, but stays due for any other reason.

**Test.** The case, in which the node now reads 1 to 3 MB. `TestReturningVotersJudgeTheHashesOfEveryCopiedFile` and `TestConfirmedCopyLeavesOtherReasonsForAComparison` each have a mutation.

**A first attempt** passed with up to 15 of the permitted 20 MB. The node noticed the voter only after a backoff of up to 2 s, and the case counts all reads of that time, such as the scrub's. It now checks every 100 ms.

**Limits.** The whole state is still compared after a restart of the unconfirmed node, and if the voters have deleted the files meanwhile. Storing the hashes would need a new file whose loss or alteration must not confirm anything.
