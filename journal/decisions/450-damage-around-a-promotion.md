# Damage around a promotion

**Problem.** No verification excludes damage that follows it, and after the decision a node had the repairs of neither a standby nor a member. Before a failover, a repair could hide that a node had lost records.

| Question | Option | Result |
|---|---|---|
| Damage after the decision | Exit | A standby of one node never served, and its old cluster was superseded |
| | Always discard the state | Rejected. It may be the only one |
| | Copy the records from the old cluster, rebuild the store from the snapshot files and then from the ledger, and only then discard it if the node has siblings | Kept. The promotion's root checks the records, and the prepared log index the store |
| A truncated open chunk before a failover | Keep the node closed until the cluster answers | Rejected. It would not count even when a sibling has the records |
| | Only warn | Rejected. The decision cannot be undone |
| | Record the truncation, and fail while a node takes no part | Kept. A running node knows its former end, so a sibling that reaches it suffices. After a restart the end is unknown |

**Cost.** Each confirmation by the cluster looks for one file, at most ten times a second. An operator whose absent node is lost must delete that file.
The completion does not read the archive, so a single node whose open chunk is damaged after the step prepare of a failover needs `restore`.
