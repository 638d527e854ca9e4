# `audit compare` fails after the removal of a running voter (open)

**Found by** a model tester, with chunks of 64 KiB: the removed voter had not attested its last 20 to 44 chunks.

**Cause.** A node attests a chunk after its upload, and a removed node stops at once. The report is true, since those files of that replica were never compared.

**Why it is open.** Exempting the last chunks of a removed voter would also exempt one that had been down for a week, which is what [184](../decisions/184-every-voter-must-attest.md) must report.
The fix is that a voter attests its sealed chunks before it stops. That was not tried.

**Test.** The case of this name, as an expected failure.
