# A forged table with a rewritten MANIFEST is served until a comparison

Case: `forged_table_and_manifest_are_served`. A model developer wrote the script for what [the hash trees](forged_row_is_served_until_comparison.md) had left.

**How it shows.** The script alters one row of a stopped node, recomputes the table's checksums and hash tree, and removes the hash from the `MANIFEST`.
The node answered two reads with the altered transaction ID, and later ones with the right one. A small store is scrubbed and compared soon after a start; a large one can take a day.

**Why no local fix exists.** Every input of a local check is on the disk that the forger writes, so the result is the disk of an honest node with another state. Refusing a `MANIFEST` without a hash
would refuse the stores of earlier releases, and the forger can compute the hash. Only the voters can tell, and a comparison before each start would read the whole store and need a majority.
Whoever can rewrite these files is a Byzantine member, which the fault model excludes.

A table of an earlier release has no hash tree, and a [majority of unconfirmed copies](unconfirmed_majority_stops_writes.md) has no voter to ask. Both give the same effect, and have no script of their own.

**How it ended.** The script's forgery leaves the [lists of hashes](../decisions/164-table-hashes.md) unchanged, so the start finds it and the case passes. Test: `store/TestReplacedTableIsDamageAlsoWithAMatchingManifest`. A forger who also rewrites or removes both lists is a stated limit, which the case `rewritten_store_is_found_by_comparison` covers.
