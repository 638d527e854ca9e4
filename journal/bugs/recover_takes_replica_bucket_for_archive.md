# A bucket of the same name on another server excused an empty `--archive`

Case: `recover_takes_replica_bucket_for_archive`. A model tester found this gap in [an earlier fix](recover_takes_outdated_copy_for_archive.md).

**How it showed.** `--history` named an outdated replica of the bucket. `recover` exited with status 0, and kept version 4 of 5.

**Cause.** A node's `archive.json` had the bucket and the prefix, but no endpoint.

**Fix.** The file has an optional `endpoint`, which earlier releases ignore. `--history` counts as the old archive only if that is equal too. The check that refuses an empty `--archive` still ignores the endpoint, because two URLs can name one server.

**Test.** `backup/TestRecoverComparesTheEndpointOfAnArchive`, and the case, which CI requires. Mutation: `other-endpoint-is-the-archive`.

**Cost.** A recovery from a bucket to a new archive needs `--accept-empty-archive` if the survivors ran an earlier release, or used another URL of the server.
