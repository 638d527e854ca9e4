# A restore continues the parent's ledger

## Problem

Release 0.1.0 wrote each key of the parent as one record of a new ledger (journal/36). A container that had seven holders then had
one history item, by `(parent)`, at the time of the restore, and the answer looked whole. Deleted keys, earlier values, receipts, watch
positions and conditions on transaction IDs were all lost. The link to the parent was a sum of hashes, which can be forged.

## Options

| Option | For | Against |
|---|---|---|
| Keep copying keys, and let history follow `(parent)` into the parent's files | No format change | Two version spaces in every reader. A deleted key has no record to follow. Old receipts need the old keys. The forgeable link and the rewrite of every key stay |
| Keep the ledger ID and truncate | Nothing new | Two signed histories under one set of keys |
| Continue the versions and the tree under a new ID and keys (chosen) | Every link, ID and proof stays valid. The link is the Merkle root. The store is taken over | The genesis, chunk size, snapshot interval and signers become functions of the version |

Only the last was built. journal/36 rejected it because "version 1 becomes a parameter in the node, the archive and every verifier". That
guess was wrong in size. `trust.json` nests the parent's genesis and handovers, and five existing calls of package `ledger` select by version:
the header's encoding and parsing, the boundary rule, the snapshot rule and the signers. Catch-up, repair, history, watches and proofs needed
no change beyond one comparison of ledger IDs.

Rewriting the parent's chunk headers with the new ID would have saved two of those calls. It would also have made the copies differ from the
parent's files, and ruled out a shared archive.

A snapshot record follows each such genesis record. Without it, a ledger that was restored without history has no restorable state until its
first regular snapshot. It also removes the refusal of a second restore in journal/48. The restore holds the new keys, so it signs the first checkpoint too.

## Where the old chunks go

| Case | Placement | Cost of the restore |
|---|---|---|
| No archive | Every node, as hard links | Reads every chunk once |
| A new archive | The local retention on the nodes, the rest in the archive | Reads the rest twice, because `trust.json` states where the history starts before the archive's prefix exists |
| The parent's archive | The local retention on the nodes; the rest stays under the parent's ID | Lists the rest, and reads one chunk of it |

I first built only the two copies. At 1 TB a day, a year of history would then have to be copied before the first node starts. The
shared case is a view of the bucket that shows the parent's chunks and attestations under the child's ID, so the reader, the inspection, the scrub
and the audit did not change. It is safe without reading them only because nodes authenticate each chunk against their tree.

Chunks are read from newest to oldest. Each root then authenticates the next older chunk before it is written, with no signature and
no buffer, and the walk ends by itself where the history does.

## Missing history

`trust.json` holds the first available version and its chunk header. An empty node starts its ledger at that header, so catch-up needed
no special case, and an audit can tell a declared start from lost files. A history page that reaches the start has `has_more` and a reason, and the
next page fails. A flag alone would look whole to a client that does not know it.

One chunk that no source has ends the history, although older chunks may be intact: the chunk store, the archive and the audit all assume a
range without holes. A second restore with `--history` can extend the range again.

A ledger that 0.1.0 restored cannot know which keys its parent deleted, so every history in it is reported as possibly incomplete.

## Measurements

`restore` of a backup of 355 MiB with one million keys of 26 bytes and values of 128, to one node; alternately, each binary on its own backup. The machine
was shared, so only CPU time and memory are given. The new build also hashes the snapshot's rows and copies them into new tables, and copies every chunk.

| Build | CPU, s | Peak RSS, MiB |
|---|---|---|
| 0.1.0 | 10.1, 8.6, 9.1 | 225, 212, 206 |
| Continued ledger | 5.9, 4.6, 6.2 | 527, 550, 553 |

Memory rose, probably because four chunks of 64 MiB are hashed at a time. A store of 200 GB and a history of terabytes were not run.

## Left as it is

Record times never decrease across a restore, so a parent whose times are in the future passes them on. `force-rejoin` keeps the ledger and the
surviving chunks, so it has no such loss of history. If every disk of a restored cluster is empty, the store refuses a record below the genesis version.
