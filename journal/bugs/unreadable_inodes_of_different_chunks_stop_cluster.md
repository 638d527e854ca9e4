# Nodes with unreadable inodes of different chunks waited for each other

Case: `unreadable_inodes_of_different_chunks_stop_cluster`. Found by a model tester. Damage on a majority is outside the fault model.

**How it showed.** All replicas closed, and none reopened while the errors lasted, although each chunk had two intact copies. The case depends on a race: it failed in 3 of the tester's 4 runs, and in 1 of 2 later ones.

**Cause.** `handleDamagedMetadata` waited for an open peer without a timeout.

**Fix.** After 4 s it asks the peers once, and reopens the replica if none can supply a copy, as it already did if none verified one. That path changes no file.

**Test.** `node/TestReplicaReopensWhileNoPeerCanReplaceADamagedInode`, and the mutation `disks/metadata-repair-never-reopens`.

**Cost.** A node without a source reopens every few seconds. Its repair still needs a peer that is open when it asks.
