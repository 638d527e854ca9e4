# Finished scans evicted running scans

Case: `finished_scans_evict_running_scans`. Found by a model tester, as a regression of [eviction by principal](one_principal_evicts_scan_index_of_another.md).

**How it showed.** While 200 principals each read small pages with `as_of`, two scans of another principal returned only empty pages for 30 s.

**Cause.** The principal with the most sessions lost one, whether or not they had finished. Two running scans outranked 126 finished ones, and started their indexes again at each page.

**Fix.** A finished session is evicted first, and only unfinished ones count against a principal.

**Test.** `history/TestFinishedScansAreEvictedBeforeRunningScans`, with the mutation `admission/finished-scan-evicts-running-scan`.

**Cost.** None.
