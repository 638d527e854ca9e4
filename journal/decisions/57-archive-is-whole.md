# An archive that is whole, and this ledger's

## Problem

A node compared an object only with the local chunk of the same name. A second ledger with the same ID has other
chunk boundaries, so it met no conflict, and a restore returned its state. A location that lacked the newest pruned chunks
raised no alarm until the scrub reached them, and pruning went on.

## Decisions

| Question | Chosen | Rejected by reasoning |
|---|---|---|
| Whose history is it? | Before each upload and deletion, compare the root in the last chunk's trailer, the last frame of the last increment, and a later handover or snapshot with the local tree | An ID drawn at the first start: it misses a fork after a forced rejoin, and 0.1.0's archives have none. Comparing every chunk: a root covers all earlier records |
| The archive is ahead of the node | A ReadIndex round. If the node is still shorter, the history differs | An immediate alarm: every lagging follower would raise it. Waiting until the node is as long: an idle second ledger never is |
| The same with a closed replica (full disk) | Compare only up to the node's own end | Requiring a leader: with all disks full there is none, and nobody could prune |
| The archive ends before the pruned version | Add nothing | Adding after the gap: no local root can show whose chunks those are |
| Is it whole? | Listings of chunks and attestations, 900 chunks a step, with a saved position | One request per chunk: 4.5 million a year. A complete pass before pruning at every start: frequent restarts would stop pruning |
| A loss that is permanent | The setting `accept_loss_through`, which also replaced the soak's postponed scrub | No way out: the alarm would fill every disk |
| A damaged snapshot | Take a new one at once, also of the same version, and then delete the damaged descriptions. Pruning continues | Stopping pruning: a node with a full disk cannot take the snapshot that ends the alarm |
| Should a second ledger refuse to serve? | No, it raises an alarm | A start would wait for the archive |
| An idle cluster | Its first member inspects every 30 s, and the others every 15 minutes | No requests at all: an emptied location would have no alarm |

## Layout 2

Chunks from version 100,000 on go under `ledger/ranges/`, with the directory levels of the attestations. Readers try both
names and merge both listings. A marker object with the switch version was rejected, because nodes apply the upgrade record
at different times, and a lost chunk may be uploaded again years later. A sibling of `ledger/` was rejected, because a copy
of `ledger/` would then look like a whole ledger.

The new listings met a fault of the directory bucket: each page read and sorted the whole directory. It now keeps windows of
32,768 names. The end of a directory that still grows is read again each time, so a very large flat directory costs
processor time until the upgrade is finalized. That cost was not measured.

## Observed

Five processes, idle, with the ledger's directory deleted from the archive: an alarm after 9 s in one run, and `status` exited with 1.

## Wrong guesses

- A gap had one alarm per version that a read needed. Reads and the scrub now both key it by its last version.
- Release 0.1.0 was expected to fail on layout 2. On an archive that was upgraded, rolled back, upgraded and finalized, its `restore` exited with 0 at version
  121,251 of 170,357. A marker that it takes for a tail after a gap now stops it.
- A size from a listing was expected to show any truncation. A chunk may end one record of 5 MiB early, so it shows only gross ones.
