# A learner that held its own promotion stopped a confirmed majority

- **Found by:** a model tester. Commit 1ef112a has it too.
- **How it showed:** all nodes lost power when the promoting handover had reached only the learner, and the leader stayed down. After `rejoin --confirm-no-disk-restored`, nothing committed.
- **Cause:** the voters adopted the end of the learner's log as their minimum vote position. The learner could not campaign, and only a closed replica answered log requests.
- **Fix:** an open replica answers them if it has no leader. The rules of the receiver and the minimum vote position are unchanged. A receiver no longer requests the parts after one that starts beyond its log.
- **Test:** `TestPeersCopyTheLongestLogFromALearner`, the mutation `elections/learner-keeps-its-log`, and the case of this name.
- **Cost:** such a replica reads its WAL on the loop, one message at a time. No format changes. A learner of an earlier build does not answer.
