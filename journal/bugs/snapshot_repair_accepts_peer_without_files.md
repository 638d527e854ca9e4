# A peer that had verified no file permitted the loss of an unreadable base or delta

A model developer reproduced this lead, in a unit test only.

**Cause.** `HasSnapshotFiles` verified those of the required files that the peer listed. An inventory lists only the oldest base, so for a newer one the peer verified nothing, and counted even with a damaged base.

**Fix.** A peer that does not list a required name must verify its oldest base and all later deltas.

**Rejected.** Refusing such a peer. An expired file could then never be given up.

**Test.** `catchup/TestReplacementNeedsAnIntactBaseOfAPeer`, and the mutation `disks/snapshot-repair-trusts-peer-without-file`.

**Cost.** The node stays closed while the peer reads those files.
