# A rebuild mixed the files of two sources

The case is `tests/cases/21-slow-nodes/rebuild_mixes_files_of_two_sources.py`. A model tester found it. The cause is in release 0.3.0, where only the failure of a source could lead to it.

**How it showed.** After a change of the source, the node copied the fast peer's base, found it invalid, deleted it, and returned to the slow link. That happened in five of ten runs on one host. No wrong data was accepted.

**Cause.** A download was named by its file's name, size and time. Replicas write the `MANIFEST` of a base at the same log index, so two of them can agree in all three and differ in their bytes.

**Fix.** The name of a base's download includes the peer's ID. Deltas are equal on all replicas, so theirs does not.

**Test.** `catchup/TestTwoPeersShareNoDownloadOfABase`, which fails under the mutation `rebuild-pace/peers-share-base-downloads`. No tester has tried this fix.

**Cost.** A node that changes its release in the middle of a rebuild downloads its files again.
