# A pruned node accepted another chunk size

Case: `tests/cases/01-store/pruned_node_accepts_other_chunk_size.py`. A model tester found it on commit 1ef112a.

**Symptom.** After one inverted bit in `chunk_size_bytes`, the node was ready, sealed other chunks than its peers, and blamed the archive.

**Cause, fix and cost.** They are those of [the damaged snapshot interval](bit_flip_in_trust_file_stops_cluster.md): nothing bound `trust.json` to a pruned data directory or to the peers.
The node now refuses the file before it opens a chunk.

**Test.** `datadir/TestChangedTrustFileIsRefused` changes the chunk size, the interval, the creation time and a field of the parent. Its mutation is `local-fault/changed-trust-file-accepted`.
