# A standby node that moves between hosts

**Problem.** The unclaimed sync marker of [decision 415](415-the-sync-marker-of-a-standby-node.md) says only that the node was no member on this host. A node that returned to a former host voted with an old disk, and let a second history start.

| Question | Option | Result |
|---|---|---|
| Who skips the rejoin? | Only a process that has run since the step prepare | Rejected. A crash during a promotion would again stop a running majority |
| | A marker with the deciding ballot | Rejected on paper. Two ballots can decide one promotion, with the node on a different host in each |
| | A marker whose random ID the promotion names | Kept. On any other host the node rejoins, so its peers refuse the earlier incarnation |
| Who excludes an earlier promotion? | Any unclaimed marker | Lost a confirmed write |
| | Siblings that remember the node's host | Not built. The only sibling that answers may have been down since before the move |
| | A process that has itself seen the cluster serve, or been prepared | Kept. To a stopped node, a pause and a stay on another host look the same |

The ID follows the marker's trailer, which earlier releases ignore. A promotion of release 0.3.0 names no ID, so only a node of the second kind skips its rejoin.
A pending node of that release refuses the field, and the command repeats the delivery without it.

**Cost.** If the cluster is lost and one of three nodes is down, a restart of another requires `--confirm-never-served`. That also holds for a switch that was interrupted between its final fence and its decision.
`TestDrillOfALostSite` has that very sequence, so it now gives the flag. Its nodes are in the state that a move and a return would leave.
