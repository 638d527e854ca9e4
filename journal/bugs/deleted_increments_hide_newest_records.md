# In a versioned SeaweedFS bucket, `restore` exited 0 without writes that were reported as restorable

Case: `deleted_increments_hide_newest_records`. A model tester found it on release 0.3.0.

**How it showed.** After 15 minutes of ten writes a second, `restore` stopped at version 10,515, while every node reported a `restorable_version` of 11,770 or more.

**Cause.** SeaweedFS 4.18 examines only `max-keys` + 2 entries of a directory, delete markers included, and then reports the end. Every caller took a short page for the end.

**Fix.** `ListObjects` confirms the end of each listing of a versioned bucket with the listing of versions, for every caller. That takes longer with each deleted object, so a node also has an alarm and prunes nothing in such a bucket ([385](../decisions/385-confirming-listings.md)).

**Test.** The case, `TestS3ListingsMatchAModelAfterDeletions` against the real server with three kinds of bucket, `TestBucketWithNonconformingListingsNeverHoldsTheOnlyCopy`, and two mutations.

**Cost and limits.** One more request for each short listing of a versioned bucket or of SeaweedFS, and one a minute for the versioning. An existing archive in such a bucket stays restorable, but must be moved before its nodes prune again. Releases 0.2.0 and 0.3.0 still read it incompletely.
