# The deletion index was rebuilt at the background rate

A lead from a model's review of the code, which a model developer reproduced.

**How it showed.** A node with 360 MB of ledger restarted without its `deletions/` directory, beside a few small writers. The history of a deleted key got 503 for 26 and 41 s. The documented 64 MiB/s give 6 s.

**Cause.** A rebuild had the limiter of the routine extension: 1.1 times the ledger's growth plus the spare bandwidth, which falls to 4 MiB/s on a busy disk.

**Fix.** While lookups fail for lack of a run, the index is read and merged at 64 MiB/s, like a copy of old chunks. It still yields to slow syncs. The same restart then took 5.7 and 5.8 s.

**Test.** `deletionindex/TestOnlyARebuildIsExemptFromTheBackgroundRate`.

**Cost.** A rebuild takes more of the disk from commits; that was not measured. Histories that need the missing runs still get 503 until it ends.
