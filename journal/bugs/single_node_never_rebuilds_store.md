# A one-node cluster never rebuilds a damaged store

Case: `tests/cases/09-disks/single_node_never_rebuilds_store.py`. A model tester found it on commit 1ef112a.

**Symptom.** With one inverted byte in its store, the only node waits for a peer indefinitely.

**Cause.** A peer is the only source of a rebuild.

**Why a replay is no fix.** The store also holds the outcomes of refused requests, which are in no ledger record. A store that was replayed from the ledger would let a delayed copy of a refused request commit.
A safe rebuild needs the WAL from an intact base on, which the node does not always retain.

**Fix.** The only voter rebuilds its store from an intact base, or the empty store, and the intact deltas after it, if its WAL continues from there. Tests: the case and `store/TestStoreWithADamagedDeltaIsPrunedAndRebuiltLocally`.

**What remains.** If the WAL was trimmed beyond the damaged file, or the digest is wrong, the node has no second copy of the outcomes, and changes nothing.

**Way out.** `recover` builds a new ledger from the node's directory, and fences the old clients.
