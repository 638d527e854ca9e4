# 501. Dropping a minimum vote position that no reachable log holds

## Problem

A rebooted node adopts the highest log end that its peers report. If that is an uncommitted entry and its only holder fails, no node may vote ([the bug](../bugs/dead_holder_of_uncommitted_write_stops_majority.md)).

| Option | Verdict |
|---|---|
| Lower the position by itself once a majority lacks the entry | Unsafe. The dead node and two restored disks may have committed it, and two old disks of five are within the fault model |
| Let a confirmation lower it on any node with an intact disk | Unsafe. After its recovery query, a node with an empty disk or a damaged last write also has an intact disk |
| Let a confirmation lower it on a node that has shown no loss since its log last reached its position | Chosen |

## Why no confirmed write is lost

1. Raft needs each voter to refuse a log that ends before an entry which that voter has acknowledged. A node's position replaces that refusal for the entries that the node itself has forgotten.
2. Other nodes rely on the position only through recovery queries. Such a query meets each majority of the querying node in a peer that belonged to that majority, so it too needs only what the reporting peer has itself acknowledged.
3. A node has forgotten an acknowledgement only if its disk was empty, outdated or damaged, if it dropped a last write, or if the disk is an undetected earlier copy. The node knows the first two, and the operator rules out the third.
4. Such a node's log therefore covers all of its acknowledgements, and its position may equal its log end. That needs no quorum and no timing, so a confirmation that reaches only some nodes is safe.

The adopted term and the incarnation stay. The next leader's term is thus above that of the dropped entry, and no transaction ID is issued again.
The command still refuses if a majority's log ends lack an entry that a node has committed, and it touches no node whose position a reachable log holds.

## Storing the evidence

An operator will restart stuck nodes before reading the manual, so "no loss was shown" must be durable.

| Option | Verdict |
|---|---|
| A field in the WAL's metadata | Releases 0.2.0 and 0.3.0 refuse trailing bytes, so a node could not go back |
| Set `MinVoteCoversLoss` after a dropped tail | Its absence proves nothing for a position that 0.3.0 stored, and three torn writes would stop the automatic lowering |
| A file beside the WAL | It is not written atomically with the position |
| A tag in 24 of the 64 bits of the writer ID | Chosen. It is in the same write, and a dropped tail or a start of an earlier release replaces it, which is the safe direction |

Only a start below its position has the tag, and 40 random bits then distinguish two copies of a disk. A writer ID of an earlier release has the tag by chance once in 2^24 starts, which matters only after a dropped tail, the death of all holders and a confirmation.

## Checks

The exhaustive search of three nodes with two faults lets any node without a loss drop its position at any time. It finds no violation in 357,564 states, and a lost entry once nodes with a loss may do so too. It models the rule, and the simulation covers the tag.
