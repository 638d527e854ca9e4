# An intact archive in a versioned bucket blocked the removal of a dead member

Case: `versioned_bucket_blocks_removal_after_upgrade`. A model tester found it while testing the fixes of retention and the archive. A fix since release 0.3.0 introduced it.

**How it showed.** `member remove` was refused with "the archive did not supply them", and advised `--disk-lost`.

**Cause.** The refusal to prune into such a bucket also refused every verification of its chunks, including those that release 0.3.0 had pruned.

**Fix.** A removal verifies the archive as in any other bucket. Only the check by which a rebuilt node omits chunks still refuses it, so the number of local copies does not shrink. Verifying only what the asking node has pruned was rejected, since nodes prune to different versions.

**Test.** The case, and `TestBucketWithNonconformingListingsNeverHoldsTheOnlyCopy`.

**Cost and limits.** None.
