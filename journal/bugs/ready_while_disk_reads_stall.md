# A node whose reads stalled stayed ready

Case: `tests/cases/09-disks/ready_while_disk_reads_stall.py`. A model tester found it on commit 1ef112a.

**Symptom.** Stalled gets kept every slot, so all reads got 429 while `/readyz` was 200.

**Cause.** The readiness had no input from the read path, and no deadline freed a slot.

**Fix.** A request now frees its slot; see [the stalled read](read_exceeds_timeout_on_stalled_disk.md). The node is not ready while a read of its disk has outlasted its request by 2 s.

**Tests.** `node/TestStalledStoreReadEndsItsRequestAndTheReadiness`, `tests/TestRequestsEndAtTheirTimeoutWhileAChunkStalls`.

**Cost.** One read that hangs takes the node out of a load balancer.
