# 164. A hash for each table and delta

**Problem.** The `MANIFEST` had one hash for all tables, and a delta had none. A table of the store is often a hard link to a delta, so a mismatch meant that any delta might be rewritten too.
The node therefore forbade its local rebuild and every unconfirmed copy after a mismatch, by matching the text of the error, and searched up to 4,096 pairs to excuse a swap of two names.
Any other damage hid the mismatch, and a merely replaced table stopped writes while a voter was down.

**Options.**

| Option | Verdict |
|---|---|
| A hash per table in the `MANIFEST` | Release 0.2.0 decodes that file strictly, and must read it until the upgrade is finalized. It would need two formats, and would still not cover a delta that compactions have consumed |
| Hide the hashes in a field that 0.2.0 ignores | Only two integers and the cursor of an unused tier are free |
| Each delta holds the hash of the previous one | Deltas must be equal on all replicas, also on those of 0.2.0, and the newest stays uncovered |
| One list beside the deltas | One inverted byte in it again hides a forgery, or forbids a harmless rebuild |
| **Two copies of a list beside the deltas** | Chosen. Release 0.2.0 ignores both files, and a rebuild by either release replaces them with their directory |

The `MANIFEST` keeps its format and its one hash, as a third piece of evidence, and as the only one for a table that a compaction has written since the last flush. Such a table is no link to a delta, so its mismatch needs no attribution.

**Rules.** A file that differs from a listed hash is damaged. An unlisted file is listed once the store has opened. A listed delta is hashed again only when a repair replaces it.
If lists exist and none is intact, no delta matches. The node's forgery branches, the search for swaps and the second opening before a local rebuild are gone.

**Cost.** A table's hash covers its footer and the root of its hash tree, so no row is read. Each flush writes two small files. Building, writing and syncing both took, as the mean of 50 updates, in two or three runs on a shared machine:

| Listed files | Bytes per copy | Time per flush |
|---|---|---|
| 50 | 810 | 1.5 to 2.1 ms |
| 4,000 | 64,011 | 4.0 to 4.8 ms |
| 12,000 | 192,011 | 8.5 to 8.6 ms |

Flushes are 1.7 s apart at 30,000 handoffs a second, and are not on the commit path. The effect on throughput was not measured.

**What remains, and why.** Let a node have state S, and let a forger write its files anew for another state S′ with the same position and state digest, which omits terms.
Every input of a local check is a file on that disk, and the honest writer computes each hash from the other files without a secret. So that disk is byte for byte that of an honest node whose rows are S′, and a check that refuses one refuses the other.
A key would not help, since the node's signing key is readable by whoever can rewrite its files. Removing all hashes gives the disk of an earlier release, which must open. For the same reason a delta that 0.2.0 wrote is trusted if the store
is already damaged at the first start of this release; refusing it would deny the only voter its rebuild. The ledger does hold the terms, but comparing it with the store reads both in full.

Only the other voters can tell cheaply, by their state hashes. The case `rewritten_store_is_found_by_comparison` asserts that they do. A comparison before serving was not built: it reads the whole store at each start, and needs a majority.

**Not changed.** The node still decides by an error's text whether its damage is a rejected block (`engine.IsRejectedBlock`) or a digest mismatch, because the marker file `store-damaged` holds only a text.
