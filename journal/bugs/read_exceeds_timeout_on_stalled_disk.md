# A request that needed a stalled disk ignored its timeout

Case: `tests/cases/09-disks/read_exceeds_timeout_on_stalled_disk.py`. A model tester found it on commit 1ef112a.

**Symptom.** Gets, scans, histories and receipts had no answer until the disk resumed.

**Cause.** The read ran on the request's own goroutine, and no system call on a file can be interrupted.

**Fix.** Each read that can block runs through a `blocking.Gate`, on its own goroutine and with copies of its arguments. The request leaves 0.2 s after its deadline with 504, and releases its admission. The gate bounds the reads that continue. A get of one cached key stays on its goroutine.

**Limits.** These still wait for the disk: a get of one key on a file system without `RWF_NOWAIT`, the staging of a backup's snapshot, and the temporary files and saved states of a scan with `as_of`.

**Tests.** `tests/TestRequestsEndAtTheirTimeoutWhileAChunkStalls`, `blocking/TestStalledCallKeepsOnlyItsOwnSlot`.

**Cost.** A goroutine and a timer for each read but that of one cached key, which copies its key. The effect on speed was not measured. A read that changes threads can be charged too little processor time.
