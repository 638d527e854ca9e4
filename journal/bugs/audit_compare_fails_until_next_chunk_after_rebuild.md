# After a rebuild, `audit compare --archive` can fail until the next chunk is sealed (open)

Found when `TestDirectoryArchive` failed once in CI. It has no case.

**How it showed.** Node 3 was wiped before it had attested the newest sealed chunk. Its rebuild skipped that chunk, and nothing more was sealed. The comparison exited 1 with "voter 3 has not attested the 1 chunks from version 987 to 1111".

**Cause.** [A gap is excused](../decisions/437-gaps-in-attestations.md) only by a later attestation, and no node attests its open chunk. The verdict is true, since nothing in the archive covers that replica, but the cluster is healthy. In release 0.3.0 the failure lasted for good.

**What was tried.** Three scripts with a node that was wiped before an outage did not reproduce it, probably because their rebuilt node still copied a sealed chunk. No fix is built; attesting the open chunk's header would be one.

**The test.** It now waits for the old disk's attestation before the wipe, with the same assertions. A model reader checked that change, and found that its first form would have hung `TestS3ArchiveThatHangs`.
