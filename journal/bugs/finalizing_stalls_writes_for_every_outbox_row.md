# Finalizing stalled writes for every outbox row

Case `finalizing_stalls_writes_for_every_outbox_row`. A model tester found it in the first build of [the migration](../decisions/151-moving-outcomes-to-version-3.md).

**How it showed.** With 1.5 million rows of 47,000 openings, the upgrade to cluster version 3 stopped writes for 5 s and added 780 MiB to a node's peak memory.

**Cause.** The upgrade record copied every such row in one step.

**Reduced, not removed.** Merging the rows of an opening gave 3.5 s and 246 MiB. Hashing each opening once, and making less garbage, gave 2.3 to 2.4 s and 150 to 172 MiB in three runs.
As many chosen IDs, which are only read, take 0.8 s. Both costs were still linear in the rows. Copying in batches would bound the memory, but not the time for which sessions wait.

**Open again.** The case failed beside the other cases of CI, with 278 MiB. Of ten concurrent runs of each build, two failed on commit 508bc410 and four on 910c8c18, with up to 305 and 335 MiB. The peak probably depends on when a collection runs.

**Fix.** [The rows are sorted on disk before the record](../decisions/351-sorting-the-outcomes-before-the-upgrade.md), while the node serves.
