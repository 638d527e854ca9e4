package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	register := func(name, test, expectedFailure string, edits ...overlay.Replacement) {
		registerMutations(mutation{name: "inline-marker/" + name, edits: edits, packagePath: "./internal/storage/wal", test: test, expectedFailure: expectedFailure})
	}
	register("next-block-is-not-checked", "TestInlineMarkersHideNoLostWrite", "an erased write is hidden",
		replaceText("storage/wal/inline_marker.go", " || computeChecksum(remainder[:blockBytes]) != marker.payloadChecksum", ""))
	register("precedes-an-erased-block", "TestInlineMarkersHideNoLostWrite", "an erased write is hidden",
		replaceText("storage/wal/inline_marker.go", " || slices.Contains(erasedBlockChecksums, nextChecksum)", ""))
	register("start-overwrites-next-block", "TestRestartsKeepAnInlineMarker", "the start has changed the segment",
		replaceText("storage/wal/replay.go", " && !r.hasInlineMarker", ""))
	register("written-below-version-3", "TestLogWritesNoInlineMarkerUnlessEnabled", "Not equal",
		replaceText("storage/wal/append.go", "l.hasInlineMarkers.Load() && ", ""))
}
