# Expiring tombstones

## Problem

A tombstone is the only way into a deleted key's history, so 0.1.0 kept all of them: about 100 GB a day at full rate. Without them, every history
must ask whether its key had an earlier life, and a wrong "no" looks like a whole history.

## Who decides the horizon

Only the last option was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A fixed distance behind the last version | Tombstones go whether or not an index has them. An archive outage, or the backlog of an upgraded ledger, makes histories unavailable |
| Every node hashes its own index, and trusts those roots | A rebuilt node has none, and would read the whole archive. Five nodes repeat each merge |
| Statements of a majority for each run | Three nodes repeat each merge, and old statements outlive their signers' keys (journal 62) |
| A system key with the horizon and the root of each run | Chosen |

The key is written by an ordinary conditional transaction. Checkpoints sign it, snapshots and replays carry it, and two builders cannot overwrite each other.
The threshold is then not replicated, so a test can lower it. **One node computes a root, and a majority signs it without repeating the work**, as with the
leader's links. Nodes without an archive do repeat it, and raise an alarm if their root differs. `audit replay` does not recompute roots.

The sequencer did not change. A link to a delete may be 0 if an earlier record's horizon covers it, but need not be. A prefetch that saw the tombstone
just before it expired therefore gives a valid record too. An exact rule would have needed the horizon in the speculative state.

Runs could also come from the store's tombstones, without a read of the ledger. But the store is not authenticated between scrubs, and such a run could never be rebuilt.
A counter of deletes in the metadata row keeps a cluster without deletes from reading anything.

## Structure

An entry is 8 bytes of the key's hash and a version; the record decides a collision. `TestMergePolicyOverAYear` runs the real policy on the counts of a year at
30,000 deletes a second.

| Structure | Runs per lookup | Bytes written per delete | Source |
|---|---|---|---|
| One run per scan, or a filter per chunk | 1.8 million or more | 16 | Calculated |
| One run per level, ratio 8 | 7 | About 500 | Calculated |
| Merge 32 at a time | About 64 | About 80 | Calculated |
| **Merge about four at a time** | Mean 14, at most 28 | 154 | That test |

With an archive one node writes those bytes, which is 31 per handoff and replica. Without one, every node writes all 154. Compactions drop expired rows in every tier, which saves their later rewrites.

A merge that a restart interrupts starts again. The largest of a year has about 4 TB or more, and would take most of a day (extrapolated). Until it ends, lookups read a few more runs.
The policy merges the shortest due range, so that such a merge does not absorb the small ones after it.

## Measurement

`go run ./experiments/expiry -seconds 480`, and beside it the same with `-keep-rows`: one archiving node, 500,000 live keys, 50,000 deletes and 2,000 new client IDs a second.
The IDs are dated so that they expire after a minute. It is one run each, on an overloaded machine. Sizes are in MiB.

| Deletes, millions | 3 | 6 | 9 | 12 | 15 | 18 | 21 | 24 |
|---|---|---|---|---|---|---|---|---|
| Store, nothing expires | 192 | 279 | 345 | 477 | 622 | 697 | 808 | 947 |
| **Store, with expiry** | 194 | 174 | 200 | 202 | 231 | 158 | 190 | 202 |
| Index in the archive | 31 | 78 | 125 | 172 | 282 | 266 | 313 | 360 |
| Resident memory, with expiry | 1,113 | 1,143 | 1,015 | 1,224 | 1,349 | 907 | 1,387 | 1,174 |

Memory was about the same without expiry. All 2,000 sampled histories were complete. The whole data directory rose to 2,951 MiB, fell to 1,492 after its first base, and rose again:
the run covers only one such cycle. The effect on the commit wait is not measured.

## What failed

- `chaos --archive --tls --members` left a node that never closed its replica. The node waited for its workers after the loop had ended, and the builder waited for the loop. The archiver could do the same.
  The stopped replica now refuses requests during that wait.
- I expected the hook in the engine to drop old rows within a few hundred flushes. With writes to only 300 keys, each tier is slower than the one above, and the bottom run took 750
  flushes of the test. Expired rows leave with the next sweep, so an idle store keeps them, but does not grow either.
- The first lookup held its reader's worker slot while it waited for the archive. It now releases the reader, and reads the oldest record a second time.
- A restore without the earlier records had complete histories for young keys, thanks to the tombstones. After the first expiry it cannot know that, and says so. Keeping just those
  tombstones fails, because dropping a newer one of the same key would uncover them.
