# Scans over deleted large values blocked small reads

Case: `scans_over_deleted_large_values_block_small_reads`. Found by a model tester.

**Cause.** A scan read and verified 300 superseded values of 1 MiB. Admission counted them as 300 rows, so the scan took no worker.

**Fix.** A scan [does not read](../decisions/200-scans-over-deleted-rows.md) a large value that it does not return. Smaller and compressible ones count by their size.

**Test.** The case, and `engine/TestScanReadsNoSupersededLargeValue`.
