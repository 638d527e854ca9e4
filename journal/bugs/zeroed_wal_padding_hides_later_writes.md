# Zeros from the padding of a WAL write hid all later writes

Case: `zeroed_wal_padding_hides_later_writes`. A lead from a model's reading of the code, reproduced by a model developer.

**How it showed.** Three of five nodes committed a write, and power failed. One of them had zeros in its segment from the last sector before that write. It counted as intact, so `rejoin --confirm-no-disk-restored` resumed with it and the two lagging nodes. The acknowledged ID became `invalid`.

**Cause.** The last byte of a group's padding announced its end marker. No checksum covered that byte, and one run of zeros erased both. The rest equalled a complete log of an earlier release. `recover` inferred the flag from the previous group, except for a group with metadata, and the node's replay never did.

**Fix.** The tag `LKVEND01` after each copy of `wal/MANIFEST` announces the marker, for both readers. Releases 0.1.0 and 0.2.0-dev ignore those bytes, and replace the manifest before their first append, so a downgrade removes the tag. `Open` syncs a marker after the last group of an intact log before it writes the manifest, which also protects the first write after an upgrade. The flag and its inference are deleted.

**Test.** `wal/TestZerosFromThePaddingOfAnyGroupAreReported` and `wal/TestOpenMarksTheEndOfALogOfAnEarlierRelease`. `backup/TestLogThatIsZeroedFromAnySectorNeedsAcceptLoss` no longer skips the group with metadata. Two tests that imitate a log of an earlier release now erase the tag, not the flag. The mutations are `integrity/end-marker-is-not-announced` and `integrity/upgraded-log-lacks-end-marker`.

**Cost.** One more block in a write of each start. For a log of an earlier release that has lost its manifest, `recover` needs `--accept-loss`, since nothing shows which release wrote it.

**Rejected.** Using the inference of `recover` in the replay. Each start writes a group with metadata, so the loss would have remained after every one of those.
