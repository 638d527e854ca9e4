# A restore whose only source is the shared archive succeeds although an old chunk has lost each attestation

Case: `restore_from_archive_misses_lost_old_attestation`. A model developer wrote it for a known limit of [the fix for a lost chunk](restore_misses_lost_chunk_before_newest_256.md).

**Trigger.** A cluster with over 300 archived chunks, and a snapshot after them. The archive loses the attestations of one of its first 20 chunks. The cluster is lost, and "restore" reads the archive and gives it to the new cluster.

**How it shows.** The command gave the warning of an intact archive, and the history of a key got 503. With `--accept-missing-history` the new cluster served it.

**Cause.** The command lists the old chunks, but not their attestations ([decision 388](../decisions/388-checking-shared-chunks.md)).

**Fix.** The command reads every chunk and attestation that it shares, unless `--accept-unchecked-history` is given ([455](../decisions/455-restore-reads-the-whole-shared-history.md)). From the chunk without an attestation on, it copies the chunks and attests them anew, so the new cluster serves the history.

**Test.** The case.

**Cost.** The time of a restore grows with the history.
