# A standby got the archive location of a removed node

Case: `standby_takes_archive_of_removed_node`. Found by a model tester on release 0.3.0.

**Class:** promise

**Observed:** Node 1 is removed, and the archive is moved later. The standby took node 1's former location, so the promoted cluster archived there, and a restore from the current archive failed.

**Cause:** `standby init` read every node directory that lacked the marker which a removed node writes on its own host.

**Fix:** It asks the cluster for its members, and reads only their directories.

**Test:** `provision/TestRemovedNodeSuppliesNoSetting`.

**Cost and limits:** One more request.
