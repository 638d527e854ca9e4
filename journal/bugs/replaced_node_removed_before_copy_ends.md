# A running replaced node was removed before its replacement had the old chunks

Case: `replaced_node_removed_before_copy_ends`. Found by a model tester.

**How it showed.** With a damaged archived chunk that only the replaced node held, `member replace` lost the first write.

**Cause.** The leader took a node for down if it had not yet answered the current progress check.

**Fix.** While the replacement copies, the leader removes the replaced node only after 30 s without a message from it in the current term. `TestRunningNodeStaysUntilItsReplacementHasTheOldChunks` expected the removal after one missed check, and now forbids it.

**Test.** `tests/cases/02-last-copy/replaced_node_removed_before_copy_ends.py`.

**Cost and limits.** A stopped node stays a member for up to 30 s longer if its replacement is still copying.
