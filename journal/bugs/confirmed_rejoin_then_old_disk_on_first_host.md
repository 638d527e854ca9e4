# After a confirmed rejoin, an old disk on its first host lost committed writes

A model tester found this on commit 1ef112a. The case is `tests/cases/04-elections/confirmed_rejoin_then_old_disk_on_first_host.py`.

**How it showed.** Node 1 moved to another host while nodes 4 and 5 were down, and was confirmed. It later started on its first host with the directory that had stayed there, elected a leader with nodes 4 and 5, and reissued a committed ID.

**Cause.** The first host's sync marker still matched the old directory. An ordinary rejoin registers its incarnation with a peer of every majority, which exposes such a marker. A confirmed one does not.

**Fix.** The data directory records where its last marker is, in `last-host.json`. A confirmation removes that marker if it is in another runtime directory of the same machine. If the host name or the machine ID differs, the node is `unconfirmable` until the operator has rebooted that host or deleted the copy, and has deleted the file.

**Why no protocol rule can do it.** The old node and the two missing ones see exactly what they would after three process crashes, when they must resume. So either the first marker is invalid, or the confirmation waits.

**What remains.** A clone with the same host name and machine ID counts as a reboot. A directory that has never joined under this release has no record, and is confirmed as before.

**Tests.** `tests/TestConfirmationLeavesNoOtherValidSyncMarker`. It and the case have one machine; the test stands for another host by changing the recorded host name.

**Cost.** One synced file write when a node first joins on a host. A node that moved needs one more manual step if the cluster cannot resume without confirming it.
