package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations hide an erased WAL write or a forged table.
func init() {
	const wal, engine = "./internal/storage/wal", "./internal/storage/engine"
	newMutation := func(name, packagePath, test, expectedFailure string, edits ...overlay.Replacement) mutation {
		return mutation{name: "integrity/" + name, edits: edits, packagePath: packagePath, test: test, expectedFailure: expectedFailure}
	}
	registerMutations(
		newMutation("agreement-excuses-altered-tables", "./tests", "TestDigestMismatchOnlyInTheTablesIsRebuilt", "serves the altered value again",
			replaceText("storage/store/digest_mismatch.go", "err == nil && actual != expected", "false")),
		newMutation("end-marker-is-ignored", wal, "TestErasedLastGroupIsReported", "Should be true",
			replaceText("storage/wal/replay.go", " || r.endMarkers.isMarkerMissing(r.last.sequence)", "")),
		newMutation("end-marker-is-not-announced", wal, "TestZerosFromThePaddingOfAnyGroupAreReported", "Should be true",
			replaceText("storage/wal/manifest.go", "append(envelope, endMarkerTag...)", "envelope")),
		newMutation("upgraded-log-lacks-end-marker", wal, "TestOpenMarksTheEndOfALogOfAnEarlierRelease", "an intact log after 1 starts",
			replaceText("storage/wal/replay.go", `if r.log.state.damage == "" &&`, "if false &&")),
		newMutation("manifest-omits-first-group", wal, "TestErasureOfAllGroupsIsReported", "Should be true",
			replaceText("storage/wal/append.go", "target == active && offset == 0", "offset < 0")),
		newMutation("full-segment-keeps-end-marker", wal, "TestErasedLastGroupIsReported", "Should be true",
			replaceText("storage/wal/append.go", "if target != active {", "if active == nil {")),
		newMutation("extension-keeps-end-marker", wal, "TestMarkerOfAnExtendedSegmentHidesNoErasure", "Should be true",
			replaceText("storage/wal/append.go", "offset+int64(len(group)))", "offset)")),
		newMutation("end-marker-counts-anywhere", wal, "TestMarkerOfATornWriteHidesNoLaterErasure", "Should be true",
			replaceText("storage/wal/end_marker.go", "address == c.expectedAddress", "address.offset > 0")),
		newMutation("block-digest-is-ignored", engine, "TestForgedTableIsDamage", "last_forged_part=blocks",
			replaceText("storage/engine/block_digest.go", "if tree.root.BlockCount == 0 {", "if tree.root.BlockCount >= 0 {")),
		newMutation("last-keys-skip-the-filter-check", engine, "TestVerifyTableFindsEachKeyThatTheFilterExcludes", "omitted_index=128",
			replaceText("storage/engine/paged_reader.go", "err = checker.checkPendingKeys()", "err = nil")),
		newMutation("rejected-block-counts-as-verified", "./internal/storage/engine", "TestVerifiedBlockIsRejectedAfterAnEdit", "Expected error with",
			replaceText("storage/engine/block_digest.go", "if err == nil {\n\t\ttail.verifiedBlocks", "if true {\n\t\ttail.verifiedBlocks")),
		newMutation("append-during-a-write-is-dropped", "./internal/storage/chunkstore", "TestAppendProceedsDuringAWrite", "error",
			replaceText("storage/chunkstore/store.go", "s.buffer[:copy(s.buffer, s.buffer[len(frames):])]", "s.buffer[:0]")),
		newMutation("read-misses-the-buffered-records", "./internal/storage/chunkstore", "TestAppendProceedsDuringAWrite", "error",
			replaceText("storage/chunkstore/view.go", "err = s.WriteBuffered()", "")),
		newMutation("unverified-index-block-is-used-in-place", engine, "TestForgedIndexBlockIsNeverUsedInPlace", "error",
			replaceText("storage/engine/table_tail.go", "word.Load()&mask == 0", "mask == 0")),
		newMutation("verified-block-known-by-its-offset", "./internal/storage/engine", "TestVerifiedBlockIsRejectedAfterAnEdit", "Expected error with",
			replaceText("storage/engine/block_digest.go", "HashBytes(uint64(offset), block)", "HashBytes(uint64(offset), nil)")),
		newMutation("fingerprint-omits-the-payload", "./internal/storage/engine", "TestNewTableConfirmsRequestedRowsWithoutARead", "Not equal",
			replaceText("base/keyedhash/keyedhash.go", "first...), second...)", "first...), second[:0]...)")),
		newMutation("fingerprint-file-of-another-table", engine, "TestFingerprintFileOfAnotherTableDecidesNothing", "Not equal",
			replaceText("storage/fingerprint/file.go", "slices.Concat(salt, tableHash)", "slices.Concat(salt, tableHash[:0])")),
		newMutation("fingerprint-file-of-another-node", "./internal/storage/fingerprint", "TestOnlyTheWrittenFileIsAccepted", "An error is expected",
			replaceText("storage/fingerprint/file.go", "hmac.New(sha256.New, secret)", "hmac.New(sha256.New, secret[:0])")),
		newMutation("manifest-omits-root", engine, "TestForgedTableIsDamage", "last_forged_part=root",
			replaceText("storage/engine/table_hash.go", "listed.number), paged.fixedBlocksDigest[:]", "listed.number), paged.fixedBlocksDigest[:0]")),
	)
}
