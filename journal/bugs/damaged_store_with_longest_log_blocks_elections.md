# A damaged store with the longest log stopped three connected nodes

- **Found by:** a model tester. Commit 1ef112a has it too.
- **How it showed:** after a power loss, only the node with a damaged table had the last flush and the last entry. No write committed in 30 s.
- **Cause:** the peers adopted that log's end as their minimum vote position. The node did not campaign, and kept its replica open because no peer's store had reached its flush point. Only a closed replica answered log requests.
- **Fix:** an open replica without a leader [answers log requests](learner_with_longest_log_blocks_elections.md), and the node [may lead to replicate its log](damaged_store_with_lagging_peer_blocks_elections.md).
- **Test:** the case of this name failed before the two changes and passes with them. Each change has its own test.
