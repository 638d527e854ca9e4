# A removal discarded the last copy of a chunk in ledger.detached

Case: `removal_discards_detached_last_copy`. Found by a model tester.

**How it showed.** `member remove` and `member replace` succeeded for a node whose detached chunk was the only intact copy.

**Cause.** A holding listed only the files of the ledger directory, so the check never considered detached chunks.

**Fix.** A holding lists the detached versions. A removal requires other verified copies of them, and a replacement does not end its deferred copy without those.

**Test.** `tests/cases/02-last-copy/removal_discards_detached_last_copy.py`.

**Cost and limits.** The holding has a new optional field. A node of an earlier release does not report its detached chunks.
