# Retained tables could fill a disk (K36)

Journals 88, 92, 113 and 122 admitted this. The case is `tests/cases/09-disks/retained_tables_fill_disk.py`.

**How it showed.** On a disk of ten times the live state, three abandoned backups under overwrites filled the disk, and the node stopped serving.

**Cause.** A scan, the scrub, an upload, each of four backups, each state hash and each peer's catch-up keep the tables of their own state, and nothing limited their sum.
Separately, only the first tier of the store delayed flushes.

**Fix.** While its disk is low, a node measures by inode what each of them retains beyond the store and its snapshots. If the sum exceeds the free space, it ends them in a fixed order until
there is enough space. The last in that order therefore finishes if it fits alone, and a disk that something else has filled still permits a backup that retains little.
A lower tier that is behind delays flushes as the first does, by at most 1.6 s. That delay has a cap because a tier's plan can shrink at once. No run showed a lower tier that filled a disk.

**Tests.** The case: at least 144 MiB stayed free. `node/TestRetainersCountEachReplacedTableOnce`, `TestFewestRetainersEndBeforeTheDiskIsFull`, `engine/TestViewCountsTheTablesThatWereReplaced`, `TestBacklogOfALowerTierDelaysIngests`,
`history/TestScanContinuesAfterItsSnapshotWasEnded`, `archive/TestCanceledUploadFreesItsFilesAndIsRepeated`, `cosign/TestCanceledJobEndsAndCanStartAgain`, `catchup/TestFilesThatOnlyLeasesRetainAreListedAndFreed`, and two mutations.
`node/TestLowDiskCancelsTheScrubWhichFreesItsFilesAndStartsAgain` and `TestLowDiskDeletesDamagedOriginalsOnlyAfterTheRepair` run on a real node, and have three more mutations.

**Cost.** Near a full disk a backup fails, and the other work starts again. Bulk writes are slower while a lower tier is behind; that was not measured.

**The first fix was incomplete.** The case later failed in 5 of 30 runs, each time on a machine that let it write quickly. After a release, the node made no check for 3 to 4 s, so that the files could close.
The logs of three failures showed a release, and a full disk 3.4 to 3.6 s later, while backups still retained 240 MiB or more. That delay now ends as soon as a quarter of the free space is used.
The case then passed in 18 of 18 runs, beside 11 of 12 for the earlier build, so the firmer evidence is `node/TestRetentionChecksFollowTheWriteRate` and its mutation.
While its disk is low, a node reads the free space ten times a second, and under fast writes it can end one retainer more than it had to.
