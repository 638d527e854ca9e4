# A one-node cluster never rebuilds a damaged store

Case: `tests/cases/09-disks/single_node_never_rebuilds_store.py`. A model tester found it on commit 1ef112a. It is open.

**Symptom.** With one inverted byte in its store, the only node waits for a peer indefinitely.

**Cause.** A peer is the only source of a rebuild.

**Why a replay is no fix.** The store also holds the outcomes of refused requests, which are in no ledger record. A store that was replayed from the ledger would let a delayed copy of a refused request commit.
A safe rebuild needs the WAL from an intact base on, which the node does not always retain. That was not attempted.

**Way out.** `recover` builds a new ledger from the node's directory, and fences the old clients.
