# A running scan with a snapshot was evicted before idle scans

A lead of a model tester, from reading. It has no case; only a unit test has shown it.

**How it showed.** With 128 scans and none of the 4 store snapshots free, a new scan evicted the index of a scan that had a snapshot, even if that had just read a page. The docs name the longest idle one. No page was wrong.

**Cause.** Eviction selected the session that would expire first, and a session with a snapshot expires after 2 s while another one lacks a snapshot.

**Fix.** Eviction compares the times of the last pages. The expiry still frees an idle snapshot.

**Test.** `history/TestLongestIdleScanIsEvictedWhileSnapshotsAreScarce`, with the mutation `admission/scan-with-snapshot-is-evicted-first`.

**Cost.** An abandoned scan can keep its snapshot until that expiry.
