# A WAL directory that could not be listed kept a rebooted cluster from serving

Case: `unlistable_wal_after_power_loss_stops_cluster`. Found by a model tester.

**How it showed.** After a reboot of five nodes, each listing of one `wal/` failed with EUCLEAN. That node exited at each start, and the others waited for its answer.

**Cause.** `iofault` took a failed `readdirent` for a failed write. `IsUnreadable` and the replacement handled only files.

**Fix.** A failed listing is a failed read, and `IsUnreadable` lists a directory. The WAL is moved aside under the conditions for a file: after 4 s, and once a peer is ready.

**Test.** `node/TestUnlistableLogDirectoryIsMovedAside` and the mutation `disks/failed-listing-is-a-failed-write`.

**Cost.** None.
