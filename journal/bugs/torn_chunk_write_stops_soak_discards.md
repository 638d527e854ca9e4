# One torn chunk write stopped the soak's discards, and each later start read that chunk again

Case: `torn_chunk_write_stops_soak_discards`. A model tester found it on release 0.3.0.

**How it showed.** The soak discarded 31 of 112 chunks. Without it, each restart read one archived chunk for each past torn write.

**Cause.** Each start linked the torn fragment into `ledger.detached`, although it held no record. Only a read of the archived chunk removed the link, and the soak had deleted that chunk.

**Fix.** A file without an intact record is not linked. The original of any other file gets the suffix `.archived` when its link is removed, so that no later start links it again.

**Test.** The case, which now discards 103 of 111 chunks, `TestQuarantinedFileIsLinkedOnlyUntilItsChunkWasRead` and its mutation.

**Cost and limits.** A start reads each torn fragment, which is smaller than one record.
