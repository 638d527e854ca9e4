# A read of deferred chunks waited for a paused peer, beyond its timeout

Case: `tests/cases/09-disks/deferred_read_with_paused_peer.py`. A model tester found it on commit 1ef112a.

**Symptom.** It got 504 after 10 s with `timeout=4s`, although three other peers had the records.

**Cause.** Each byte range started with the same peer, under the context of the replica.

**Fix.** Reads stay with the peer that answered last. The request leaves at its deadline; see [the stalled read](read_exceeds_timeout_on_stalled_disk.md).

**Tests.** `catchup/TestDeferredReadsStayWithThePeerThatAnswered`.

**Cost.** None. The reads that start before the first failure still wait 5 s for the paused peer.
