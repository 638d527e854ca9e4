# The comparison of states finds a consistently rewritten store

The case `rewritten_store_is_found_by_comparison` shows no bug. It covers the limit that [journal 164](../decisions/164-table-hashes.md) proves: the node cannot find such a forgery alone, but the voters' state hashes do, and the node then rebuilds its store.
