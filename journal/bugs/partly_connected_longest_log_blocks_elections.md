# A former leader with one working link stopped four connected nodes

- **Found by:** a model tester. Commit 1ef112a has it too.
- **How it showed:** nodes 2 and 3 of five rebooted while the cut-off leader logged one write. It then reached only node 2, and nothing committed in 30 s.
- **Cause:** both adopted the end of its log as their minimum vote position. It could win no election, and only a closed replica answered log requests.
- **Fix:** every replica without a leader [answers them](learner_with_longest_log_blocks_elections.md), also during its own recovery query.
- **Test:** `TestPeersCopyTheLongestLogFromAPartlyConnectedNode`, the mutation `elections/partly-connected-node-keeps-its-log`, and the case of this name.
- **Wrong guess:** the first draft answered only on a node that cannot campaign, which does not cover this bug.
- **Changed test:** in `TestNodeBelowMinVotePositionNeitherVotesNorCampaigns` the node now copied the log and reached its position. The test therefore also drops `LogEntriesMessage`, with the same assertions. `TestNodeBelowMinVotePositionLeadsOnceItHasCopiedTheLog` delivers them, and requires that the write survives.
