# In a versioned SeaweedFS bucket, `restore` exits 0 without writes that were reported as restorable (open)

Case: `deleted_increments_hide_newest_records`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** loss

**Trigger:** plain use. Archive to a SeaweedFS 4.18 bucket with Object Lock, until one open chunk has had 1,000 increments. A busier cluster seals its chunks earlier.

**Promise:** ARCHIVE-12, ARCHIVE-1. docs/reference/configuration.md#s3 provides for Object Lock, and SeaweedFS is the only tested server.

**Observed:** at ten writes a second with `max_lag` 5 s, `restore` stopped advancing after 15 minutes. It exited 0 at version 10,515 while all nodes reported `restorable_version` 11,770 or more, and `status` exited 0. An unversioned bucket beside it was fine. The case adds the delete markers itself, to save time: 4 of 4 runs failed, as did 0.2.0; the control passed.

**Cause:** this server examines only `max-keys` + 2 entries of a directory, counting delete markers, and answers `IsTruncated` false. internal/storage/objectstore/s3.go:167 and bucket.go:146 take a short page for the end. An uploader reads its increment by name and counts it (internal/storage/archiver/increment_writer.go:113), although no listing shows it. The objects still exist.

**Elsewhere:** `snapshots/`, `snapshot-files/`, and a backup's `tails/` and run records, after 1,000 deletions each. Without versioning, empty range directories end a listing likewise until the server removes them (seen with a test program only).

**Fix hint:** raise an alarm when a listing omits an object that GET finds. Probe a bucket's listing, and refuse such a one.
