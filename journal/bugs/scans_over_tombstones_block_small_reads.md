# Scans over deleted keys blocked small reads

Case: `scans_over_tombstones_block_small_reads`. Found by a model tester.

**How it showed.** While 300 clients scanned a prefix with 400,000 deleted keys, every get of one key got 429.

**Cause.** Admission charged a scan by the size of its page. Deleted rows are not in the page, so these scans took no worker, held every `store_reads` slot, and continued after their timeout.

**Fix.** A scan that skips over 1,024 rows is repeated with a worker, and skipping ends at the deadline. An interrupted scan records the empty range at its start, so that its retry continues there.

**Failed attempt.** The first version recorded nothing at the deadline, so a scan whose deleted rows took longer than its timeout could never succeed. A review found that.

**Test.** The case, and `store/TestRetriedScanContinuesAfterTheRowsThatItSkipped`. `TestEmptyRangesChangeNoScan` now includes interrupted scans.

**Cost.** Such a scan reads its first rows twice, is paced as heavy work, and makes a second round trip to the leader unless it is a session read.
