# A read of a small deferred record transferred megabytes, and timed out

Case: `deferred_read_transfers_large_records`. Found by two model developers, for whom `archive_section_disables_removal_check` failed now and then with 504.

**How it showed.** That case reads five bytes through a link of 200 kB/s. On a loaded machine it has more checkpoints, which move its record to version 64 or later. With the record at version 64, two runs of retries took 36 and 59 s.

**Cause.** A record is authenticated through later chunks, one per level of the tree. The footer of a chunk in which no block ends has no usable hash, so the node fetched all its records to hash them. That was 800 kB for each of up to six levels, beside the running copy.

**Fix.** The peer hashes those records, and sends the hashes. They are as untrusted as its records were, and are compared with the node's tree in the same way. From a peer of an earlier release, and from an archive, the node still fetches the records. Nine runs with the record at versions 56 to 65 then took 0.8 to 3.8 s.

**Test.** `catchup/TestDeferredReadTransfersOnlyTheRecordsOfItsOwnChunk`, which also covers an earlier release and forged hashes. Mutation: `last-copy/transfer-records-for-their-hashes`.

**Cost.** The new peer route `/catchup/v1/leaf-hashes`.

**Rejected.** Pausing the copy during a read. By arithmetic, the transfer would still exceed the timeout.
