# Abandoned scans evicted running scans

Case: `abandoned_scans_evict_running_scans`. Found by a model tester, as a regression of [eviction by principal](one_principal_evicts_scan_index_of_another.md) that [the first correction](finished_scans_evict_running_scans.md) had missed.

**How it showed.** While 200 principals each read only the first page of a scan with `as_of`, two scans of another principal returned only empty pages for 20 s.

**Cause.** An abandoned scan is unfinished. Two running scans of one principal therefore outranked every abandoned one, however long that had been idle.

**Fix.** A principal's count matters only above a quarter of the sessions. Below that, the [longest idle session](scan_with_snapshot_is_evicted_first.md) is evicted.

**Test.** `history/TestAbandonedScansAreEvictedBeforeRunningScans`, with the mutation `admission/abandoned-scan-evicts-running-scan`.

**Cost.** A scan still loses its index if four or more other principals together start and abandon a whole table of scans between two of its pages.
