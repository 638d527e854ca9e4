# A backup to a versioned SeaweedFS bucket succeeds, and cannot be restored (open)

Case: `versioned_bucket_backup_cannot_be_restored`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise (a regression from 0.2.0)

**Trigger:** plain use. Create a SeaweedFS 4.18 bucket with Object Lock or versioning. Back up a ledger of more than 25 chunks to it, or archive there.

**Promise:** BACKUP-1, docs/operations/backup.md#backing-up; ARCHIVE-12. SeaweedFS is the only tested server, and docs/reference/configuration.md#s3 provides for Object Lock.

**Observed:** `backup` exits 0. `restore` and the next `backup` exit 1 with "the server lists X after X, expected ascending order". 3 of 3 runs failed; the control passed, and so did 0.2.0. With the archive there (one run), `restore` failed likewise and a node's inspection failed, after `restorable_version` had covered every transaction and `status` had exited 0. No object is lost.

**Cause:** in a versioned bucket, this server repeats the key that `start-after` names. internal/storage/objectstore/s3.go:154 fails the listing for that. Each second page starts after an existing key (bucket.go:136), and the first page of chunks now has 25 names (internal/storage/archive/chunk_layout.go:188) instead of 1,000.

**Elsewhere:** attestations (120 names, attestation.go:69), shared_bucket.go:93, deletionindex/location.go:47, and any listing above 1,000 names.

**Fix hint:** skip a first key that equals `start-after`, and still fill `limit`. In 3,600 listings of a versioned bucket, 755 failed; the 18 that were printed showed this cause. Test with a versioned bucket.
