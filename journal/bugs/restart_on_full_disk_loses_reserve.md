# A restart on a full disk lost the pruning reserve

Case: `tests/cases/09-disks/restart_on_full_disk_loses_reserve.py`. A model tester found it on commit 1ef112a.

**Symptom.** After an archive outage had filled the disks, restarted nodes served until no byte was free. Pruning then failed, and the cluster never resumed.

**Cause.** A failure to allocate `reserve` was only a warning. Pruning on a full disk was tried once, and first had to copy the torn end of the open chunk.

**Fix.** A node that cannot allocate the reserve for lack of space keeps its replica closed and prunes. That attempt is repeated until it succeeds, and a torn record is cut without a copy if the disk has no space for one.

**Limit.** Pruning still needs one block for its marker. A node whose store is damaged does not prune on a full disk.

**Tests.** `tests/TestReplicaStaysClosedWithoutThePruningReserve`, `chunkstore/TestOpenCutsATornRecordOnAFullDisk`.

**Cost.** A node with an archive does not start serving with less free space than its reserve.
