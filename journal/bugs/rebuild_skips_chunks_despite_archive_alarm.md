# A rebuild skipped chunks that the archive was known to lack

Case: `rebuild_skips_chunks_despite_archive_alarm`. Found by a model tester.

**How it showed.** With an emptied archive and an alarm on every node, two wipes in turn lost the first write.

**Cause.** A peer that lacked a chunk always vouched for the archive, and the receiver asked no other peer.

**Fix.** Under [the rule for copies](rebuilds_discard_chunks_without_archive_check.md), the source's word only says where the copy starts. The node asks every member where its files start, and copies down to the lowest.

**Test.** `catchup/TestReceiverWithAnArchiveOnlyDefersWhatItsSourceLacks`, `catchup/TestPrunedChunkCountsOnlyAfterAReadOfTheArchive`, `tests/TestChunkCopyModel`.

**Cost.** The copy waits 30 s for a member that does not answer.
