# The trash and the directory archive relied on unsynced directory operations

K8, without a case script. Found by a model's review (journal 40 and 53).

**How it showed.** It was not seen on a real file system. The tests show the missing syncs, and not a power loss.

**Cause.** The trash truncated or reused a file after it had synced only its own directory, so a power loss could bring back another link to the file. A node could attest and prune a chunk whose name the uploader had not yet synced.

**Fix.** Before each batch, the trash syncs every directory under the data directory that has changed, which also covers removals by an earlier process. After a failure it reuses and truncates nothing. A read that permits an attestation or a deletion syncs the object and its directories.

**Test.** `trash/TestFileIsReusedOnlyAfterTheRemovalOfEachLinkIsDurable`, `archive/TestChunkIsPrunedOnlyAfterADurableRead`. The latter checks the request; the sync calls of the directory bucket have no test. Mutations: `last-copy/reuse-before-the-unlink-is-synced`, `last-copy/prune-an-unsynced-name`.

**Cost.** A few directory syncs each second under load, and several for each chunk of a directory archive. Their effect on commit latency was not measured.
