# 163. Old stores are converted, and Pebble no longer runs

**Problem.** At cluster version 1 the store had to stay a Pebble database, so that release 0.1.0 could open it again. That kept a second live engine of 438 lines: its own
compaction scheduler, a guarded file system and a refresh of the view after each compaction. Two of the recorded bugs were in that path alone. Nodes of 0.1.0 are now refused as peers, so only their stored data matters.

**Fixtures first.** The three existing files in `tests/testdata/releases` all came from killed clusters at the release's own highest version, and the one named 0.2.0 from a build shortly before that release.
Seven more were written by the three real binaries before any format changed: stopped clusters, clusters of 0.1.0 that a later binary ran without finalizing, and one that 0.2.0 finalized.
Six small ones in `tests/testdata/scenarios` replace the old binaries in single tests.

**How a cluster at version 1 upgrades.**

| Option | Verdict |
|---|---|
| `serve` converts by itself | An operator who restarts one node, as for every rolling upgrade, strands it: its peers are refused and 0.1.0 cannot open it again. The second such node ends the majority |
| A command on each stopped node raises the minimum version to 3 | It gives version 3 a second entry path, without the checks of the finalize step, and no way back to 0.2.0 |
| **A command raises it to 2** | Chosen. The existing rule, by which a leader completes an interrupted finalize step, commits the upgrade record. The cluster is then like any other at version 2 |
| Replay the WAL offline and write the upgrade record there | A log's tail may be uncommitted, and only an election decides that |

The command needs no code for the WAL, the ledger or the request table: the replicas replay and apply entries of version 1 as before. A majority serves at version 1 until a lost member is removed.

**What `serve` refuses.** The first idea was every non-empty directory whose `identity.json` says version 1. A wiped node of an old ledger has such a directory until a peer raises its minimum, so a restart at that moment would have been refused.
The rule is therefore version 1 and a Pebble store, which this release never writes.

**The conversion.** Pebble is opened read-only to list its tables. The engine checks them, writes its own `MANIFEST` and then removes Pebble's files. `identity.json` is raised first, because 0.1.0 would take a converted store for damage.
The conversion is part of every opening, since a rebuild can start from a Pebble base at any later time.

**What stayed in the engine.** The sstable reader serves live reads until compactions have replaced the old tables, and shares the engine's file and cursor types. The sstable writer stayed too, at about 30 lines: a lagging replica
writes the deltas of version 1 that its peers wrote with an earlier release, and 0.2.0 must be able to ingest them into Pebble.

**Tests.** A power loss before each write of the conversion, with none, half or all of the unsynced data, on four fixtures; a full disk from each write on; a command that is killed later and later; and a model test against databases that the real Pebble built.
The variant `pebble-levels` of `experiments/variants` went with the engine; [journal 80](80-the-storage-engine.md) has its figures.
