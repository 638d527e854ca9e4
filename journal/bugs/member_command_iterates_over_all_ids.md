# Member commands hung with large node IDs

Case: `member_command_iterates_over_all_ids`. Found by a model tester.

**How it showed.** `member list --cluster-dir` did not exit with IDs near 167772161.

**Cause.** It tried a file for every ID up to the highest.

**Fix.** It lists the directories that exist.

**Test.** `provision/TestRecordMembersMarksRemovedNodes`, whose highest ID is 2^63-1.

**Cost.** None.
