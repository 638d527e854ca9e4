# `recover` trusted the empty listing of an S3 server that was stopping

Case: `recover_trusts_empty_listing_of_stopping_server`. Found by a model tester.

**How it showed.** After SIGTERM, SeaweedFS lists no object with status 200. `recover --history` exited with status 0, without the backed-up write. Nodes and auditors reported damage.

**Cause.** An empty listing counted as proof that the objects do not exist, and `recover` accepted a location without any.

**Fix.** The S3 bucket confirms each empty listing with a GET, which such a server fails. That covers every command and the nodes.
`recover` also refuses a `--history` without an object of the ledger or an ancestor, such as an unmounted directory.

**Test.** `objectstore/TestS3EmptyListingOfAFailingServerIsAnOutage`, `backup/TestRecoverRefusesAHistoryLocationWithoutTheLedger`.

**Cost.** One GET per empty listing. An empty `--archive` is still accepted, since a new one is empty.
