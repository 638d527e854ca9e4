package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	const walPackage = "./internal/storage/wal"
	registerMutations(
		newSimulationMutation("elections/idle-node-is-starved", "TestNodeWithoutLoadIsNotStarved", "an idle node with late rounds",
			replaceText("replication/detector/starvation.go", "m.loadedShare >= minLoadedShare", "m.loadedShare >= 0")),
		newElectionUnitMutation("elections/summary-is-not-synced", walPackage, "TestDamageInASummarizedSegmentIsHarmlessAfterAPowerLoss", "write-ahead log is corrupt",
			replaceText("storage/wal/summary.go", "_ = writeAndSync(file, summary.encodeFile(), 0)", "_, _ = file.WriteAt(summary.encodeFile(), 0)")),
		newElectionUnitMutation("elections/scrub-keeps-damaged-segment", walPackage, "TestScrubDropsOnlyDamagedSummarizedSegments", "write-ahead log is corrupt",
			replaceText("storage/wal/scrub.go", "durableIndex+1)", "0)")),
		newElectionUnitMutation("elections/dropped-tail-is-forgotten", walPackage, "TestDroppedTailIsReportedUntilMetadataIsAppended", "group_index=",
			replaceText("storage/wal/replay.go", "if !ok && offset == segment.usedBytes", "if !ok && offset < 0")),
		newSimulationMutation("elections/dropped-tail-is-confirmed", "TestNodeThatDroppedItsLastWriteIsNotConfirmed", "An error is expected",
			replaceText("replication/consensus/disk.go", "d.metadata.WriterID = rejoin.DroppedTailWriterID", "d.metadata.WriterID = 0")),
		newElectionUnitMutation("elections/rotated-admin-is-unknown", "./internal/server/service", "TestRejoinAcceptsTheCredentialOfALoggedRotation", "the admin of the new credential",
			replaceText("server/service/rejoin.go", "&& call.hasCredentialOf(record) {", "&& false {")),
		// END
	)
}

func newElectionUnitMutation(name, packagePath, test, expectedFailure string, edits ...overlay.Replacement) mutation {
	return mutation{name: name, edits: edits, packagePath: packagePath, test: test, expectedFailure: expectedFailure}
}
