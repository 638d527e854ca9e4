# A removal trusted earlier reads of the chunks beyond 256 MiB

Case: `removal_trusts_earlier_reads_beyond_256_mib`. A model reviewer listed it among the limits that this journal admitted, and the case then reproduced it.

**How it showed.** On release 0.3.0, a late chunk of a ledger of 350 MB was altered on two of three nodes, without a change of its size or time. The removal of the third succeeded, and left no intact copy.

**Cause.** Beyond 256 MiB, a member counted any earlier read of an unchanged file by its process, however old. The check before a rebuilt node is ready did the same. A repeated removal kept its reads of the archive even after it had found damage.

**Fix.** Each check reads every file. Only the repetition of a removal uses the reads since its first attempt, for a day at most, and not after damage was found in the archive ([386](../decisions/386-reads-before-a-removal.md)).

**Test.** The case, which fails on 0.3.0, `TestOnlyAResumedCheckUsesEarlierReads` and its mutation.

**Cost and limits.** A rebuilt node needs up to 45 minutes per TB of its peers' chunks to become ready, as it did only after their restart. Damage between two attempts of one removal goes unseen beyond 256 MiB, like damage just after it.
