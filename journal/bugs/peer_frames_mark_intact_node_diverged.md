# Altered frames of one peer marked the intact receiver as diverged

Case: `tests/cases/09-disks/peer_frames_mark_intact_node_diverged.py`. A model tester found it on commit 1ef112a.

**Symptom.** After a catch-up from a node of release 0.1.0, the receiver refused service until its disk was emptied.

**Cause.** The receiver blamed itself for a wrong root over frames that it had just copied.

**Fix.** It discards the frames that it has copied since the last confirmed root, and tries the next peer. It is diverged only if two peers, or its only one, give a wrong root.

**Limit.** After a crash between the copy and the check, the altered frames count as the receiver's own.

**Tests.** `catchup/TestAlteredFramesOfOnePeerAreCopiedAgainFromAnother`.

**Cost.** A node that has really diverged, and reaches only one of several peers, keeps waiting for another in place of reporting that.
