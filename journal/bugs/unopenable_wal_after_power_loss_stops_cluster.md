# A WAL segment that could not be opened kept a rebooted cluster from serving

**Found by** a model tester, in `tests/cases/09-disks/unopenable_wal_after_power_loss_stops_cluster.py`.

**How it showed.** After a reboot of five nodes, each open of one segment of one node failed with EBADMSG. That node answered no recovery query, so no peer became ready.

**Cause.** The salvage tolerated failed reads, but no failed open, stat or listing. The replacement of an unreadable file had to open it too, and would have ended the process.

**Fix.** The salvage treats such a segment as a missing one, and needs no listing beside the manifest. Once a peer is ready, the node moves the whole WAL to `wal.damaged/`, because a file with a damaged inode cannot be renamed.

**Tests.** The case, `wal/TestSalvageTreatsAnUnopenableSegmentAsMissing` and `node/TestLogWithAnUnopenableFileIsMovedAside`.

**Cost.** The node rejoins as a lost disk.
