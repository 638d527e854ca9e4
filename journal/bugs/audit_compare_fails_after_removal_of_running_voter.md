# `audit compare` fails after the removal of a running voter

**Found by** a model tester, with chunks of 64 KiB: the removed voter had not attested its last 20 to 44 chunks.

**Cause.** A node attests a chunk after its upload, and a removed node stops at once. The report is true, since those files of that replica were never compared.

**Fix.** `compare` lists such a range without failing if its first chunk was sealed at most a minute before the voter's removal, by the times of those two records.
A voter that had been down for a week is still reported, as [184](../decisions/184-every-voter-must-attest.md) requires. One that died in that last minute is not, and the output names the copies that were not compared.
The alternative, that a voter attests before it stops, was not built: the node may not have its last records or their checkpoint, and the operator may end it at once.

**Test.** The case of this name, and `TestAuditCompareExcusesAStoppedVoterOnlyOnceItIsRemoved`.

[Decision 387](../decisions/387-what-an-audit-covers.md) later removed the limit of one minute.
