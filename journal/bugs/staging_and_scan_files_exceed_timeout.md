# A backup's staging and a scan's files ignored the timeout on a stalled disk

The model that fixed [the stalled read](read_exceeds_timeout_on_stalled_disk.md) admitted this remainder.

**How it showed.** `GET /v1/backup` did not answer while one delta could not be opened.

**Cause.** The staging, the temporary file of a scan with `as_of`, and the opening of its retained state ran on the request's goroutine. A scan's file was also closed under the lock of all sessions.

**Fix.** Each runs through a `blocking.Gate`. An abandoned staging removes its links when it ends. The calls of one temporary file are ordered, so a late write cannot overwrite a later one, and the file is closed in the background.

**Tests.** `tests/TestBackupEndsAtItsTimeoutWhileItsStagingStalls` and `history/TestScanEndsAtItsTimeoutWhileItsFileStalls`. No test stalls the opening of a retained state.

**Cost.** One goroutine per block of a temporary file.
