# 300. A lost chunk no longer stops copies and repairs

## Problem

Six open cases had one cause: a ledger was copied as one sequence of authenticated frames, and a node opened only with the roots that it expected.
A chunk that every node had lost, or held only damaged, therefore stopped new members, rebuilds and the repair of other files.
An earlier attempt to skip such chunks had [lost data](../bugs/transient_read_error_makes_replacement_skip_chunks.md).

## What can be lost

Skipping a chunk loses nothing by itself, since the gap is repaired if a copy appears. The loss comes when the end of a copy removes the member that the new node replaces.
The rules are therefore strict for that member, and only as strict as before for a silent or unreadable one.

## Decision

`FileSources.findFileHolders` ranks the members' files: authenticated, well-formed, damaged, absent. The first copy and the deferred copy use it.

| Mechanism | Closes |
|---|---|
| `ledger.gap` lets the ledger continue at any chunk header, also that of an open chunk. It replaces the rule that only a later sealed file could follow a gap | With the root of the flush point as proof, `lost_newest_chunk_stops_cluster` |
| A damaged file is copied as it is, and the node's own records replace its start | `chunk_damaged_on_all_nodes_stops_deferred_copy` |
| The peer's newest root replaces a root that needs a lost chunk, so a node with a store may leave a gap | `lost_recent_chunk_blocks_learner` |
| A closed replica states its absent versions from a listing | `two_copies_beside_lost_chunk_deadlock` |
| A repair takes a well-formed file after it has compared the longest provable prefix, and continues past a chunk without a source | `damaged_file_before_lost_chunk_is_not_repaired` |
| A node asks its peers for a pruned root | `rebuilt_node_refuses_reads_before_lost_chunk` |

Each case failed before the change, and passed in three runs of three after it. The mechanisms were not tried one at a time.

A throwaway script lost or damaged three or four random chunks on each of three real nodes, and then wiped or replaced every node in turn. In 36 seeds no step stalled, and every chunk with an intact copy ended intact on all nodes.
In three of them a damaged file was gone, because the script had wiped its only holder: a running node that lacks a chunk does not copy a damaged file.

## Options that were not built

| Option | Why not |
|---|---|
| The root after each chunk in the replicated state, and the compact range in each flush point | Only that would make a lost chunk cost exactly its own records, and close [the last such case](../bugs/flush_point_in_lost_chunk_stops_cluster.md). It changes replicated formats, needs a backfill, and grows with the ledger's age, which journal 27 rejected |
| An empty file in place of the lost chunk, instead of a marker | Peers would take it for a damaged file, and it cannot stand for several chunks |
| A damaged file only if all holders have the same bytes | Real damage differs between nodes |
| A copy of a peer's whole file of pruned roots | It would double with each rebuild unless it were merged, and it omits the chunks that the peer has not pruned yet |
| The open store as a source for a peer whose segment of the WAL is unreadable | It needs a base outside the replicated retention, which the voters cannot hash from their own files. The case needs three faults, so it [stays open](../bugs/unreadable_segment_beside_damaged_delta_stops_writes.md) |

## Wrong guesses

- The unreadable base was thought to stop a node only at its removal. Its `stat` at the opening failed first.
- `deferringPeer` got a method that the simulator's peer lacked. That silently turned deferral off there, and two scripted tests noticed.

## Ideas

Damaged files of different nodes could be merged frame by frame, since each frame has a checksum. That would repair most chunks that are damaged on every node.
