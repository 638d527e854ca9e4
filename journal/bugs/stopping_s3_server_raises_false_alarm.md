# A stopping S3 server raised false alarms

Case: `stopping_s3_server_raises_false_alarm`. Found by a model tester.

**How it showed.** After a SIGTERM to SeaweedFS, nodes logged "archive is damaged", and `audit export` gave a verdict.

**Cause.** The server answers listings with status 200 and no object. A listing that is in progress ends early without `IsTruncated`: four concurrent ones had 398 to 494 of 600 objects.

**Fix.** The S3 bucket confirms every listing below its limit with a GET, which such a server fails.
[The first fix](recover_trusts_empty_listing_of_stopping_server.md) confirmed only empty ones.

**No data was at risk on a node,** by reading. Pruning needs a GET of the chunk, a creation needs a HEAD with status 404 and has `If-None-Match`, and a shorter list of snapshots expires fewer files.

**Test.** `objectstore/TestS3PartialListingOfAFailingServerIsAnOutage`, its mutation, and the case.

**Cost.** One GET per listing.
