# A 404 to HEAD during an outage read as a missing chunk

Case: `missing_bucket_reads_as_missing_object`. Found by a model tester.

**How it showed.** `restore` exited 0, and the new ledger lacked that chunk and all earlier ones.

**Cause.** A response to HEAD has no body, so the S3 library takes every 404 for `NoSuchKey`.

**Fix.** A 404 to HEAD is confirmed by a GET, whose error document must have a code. The object store marks every failed request (`IsRequestFailure`), and `restore` and `recover` end at one instead of using an older snapshot, a rebuilt chain or a warning. Snapshot files are read with retries.

**Test.** `objectstore/TestS3MissingBucketIsNoMissingObject`, and the mutation `restore-source/head-not-confirmed`.

**Cost.** One more request for each lookup of a missing object.
