# 166. Old disks on a majority stay outside the fault model

**Problem.** If three of five nodes reboot in turn with old disks, each adopts a minimum vote position that finally no log reaches. The nodes lower it and [serve the state before a committed write](../bugs/old_disks_in_turn_lower_min_vote_position.md).
The question was whether the product can refuse or ask there.

**Two histories.** Node 1 leads five nodes, and sends entry E to nodes 2 and 3, which sync it. Nodes 4 and 5 never get it. No later message of node 1 arrives anywhere.

| | History A | History B |
|---|---|---|
| Node 1 | Syncs E, commits it and answers the client. It then reboots with a copy of its disk from just before E | Loses power before its own sync of E, which runs in parallel with the sending. It reboots with its own disk |
| Then nodes 2 and 3, in turn | Each reboots with a copy from before E | The same |
| E | Is committed | Was on two of five nodes, and never committed |
| Old disks | Three, outside the fault model | Two, inside it |

Node 1's knowledge of the commit was only in its memory and its last disk writes, and the reboot deleted its sync marker. So at its restart, all five disks hold the same bytes in both histories, and the same messages are in flight.
Everything afterwards is a function of those and of the same faults. Any rule therefore acts alike in A and B.

In B a majority is connected and only two disks were old, so writes must continue without an operator. In A that serves the state before E.

**Options.**

| Option | Verdict |
|---|---|
| Never lower the position, and ask an operator | It breaks the promise in B. By reading, with three nodes one reboot and one lost disk under load suffice for that: the follower adopts the leader's unreplicated entry as its minimum, and the leader then loses its disk. The operator could not tell A from B either |
| Reports carry the commit position | It would expose the variants in which a later holder knew of the commit, such as the old case, where the leader is the last to revert. It leaves A as it is, and adds a field to the WAL's metadata and to the recovery query for histories outside the model |
| **State the limit** | Chosen. The nodes already wait whenever they have evidence: with their sync markers, a majority knows that it has lost data |

**What is asserted.** The case `old_disks_in_turn_keep_promises` runs three histories on real processes. With two old disks and three reboots, all five nodes return the committed write. With an uncommitted entry on the two old disks, the cluster resumes by itself.
With three old disks that the sync markers reveal, no node answers a read for 20 s.
