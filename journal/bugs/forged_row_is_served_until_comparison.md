# A forged row was served until the next comparison (K13)

Case: `tests/cases/01-store/forged_row_is_served_until_comparison.py`, by a model tester.

**How it showed.** After an edit of one row in a delta, with a recomputed checksum and tag, the node answered with the altered transaction ID.

**Cause.** Everything that a read checked could be recomputed from the block itself.

**Fix.** A paged table has a SHA-256 hash tree over all its blocks, in bytes that earlier releases skip. An open table keeps the root in memory, and the hash in the `MANIFEST`,
now 62 bits of SHA-256 instead of the invertible XXH64, covers the root and the footer. Each block is verified before a read or a compaction uses it. No key is needed, and replicas still write equal deltas.

**What remains.** Whoever rewrites a table and the `MANIFEST` of a stopped node produces the disk of an honest node with another history. No local check can tell the two apart, since any key or root
would be on the same disk. Only the comparison with the voters can, and running it before each start would read the whole store and need a majority. A delta that is opened outside the store has no `MANIFEST`, and tables of earlier builds have no tree.

**Tests.** The case, `engine/TestForgedTableIsDamage`, `TestForgedFilterIsDamage`, and two mutations. The first version read each group of digests separately, which the test of the readahead refused.

**Cost.** SHA-256 of each block that is written or read, and 12 bytes per block on disk and among the indexes in memory. The effect on speed was not measured.
