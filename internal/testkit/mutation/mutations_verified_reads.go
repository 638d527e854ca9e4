package main

import (
	"path"

	"hubbard.example/ledgerkv/internal/testkit/overlay"
)

func init() {
	newMutation := func(name, test, expectedFailure, file, oldText, newText string) mutation {
		return mutation{
			name: "reads/" + name, edits: []overlay.Replacement{replaceText(file, oldText, newText)},
			packagePath: "./internal/" + path.Dir(file), test: test, expectedFailure: expectedFailure,
		}
	}
	const authenticatePath, readerPath = "storage/chunkstore/authenticate.go", "storage/chunkstore/record_reader.go"
	const quorumPath = "replication/consensus/read_quorum.go"
	registerMutations(
		newMutation("query-ignores-term", "TestReadQueryIsNotConfirmedByANodeOfALaterTerm", "Should be empty", quorumPath, "ledger.Term(message.GetTerm()) != n.state.Term", "false"),
		newMutation("query-counts-duplicates", "TestReadQueryNeedsTheLeaderAndADistinctMajority", "Should be empty", quorumPath, " || slices.Contains(state.queries[queryIndex].confirmerIDs, peerID)", ""),
		newMutation("query-ignores-incarnations", "TestReadQueryIgnoresTheAnswerOfAnEarlierIncarnation", "Should be empty", quorumPath,
			" && bytes.Equal(query.incarnations, n.disk.getIncarnationEncoding())", ""),
		newMutation("query-ignores-membership", "TestReadQueryWithAnOutdatedMembershipFallsBackToRaft", "Should be empty", quorumPath,
			" && ledger.Version(answer.GetLogTerm()) == query.membership.Version", ""),
		newMutation("trusted-frames", "TestForgedChunkIsNeverReturned", "Not equal", readerPath, "actual != entry.Hash {", "false {"),
		newMutation("trusted-footer", "TestForgedChunkIsNeverReturned", "Not equal", authenticatePath, "actual != expected {", "false {"),
		newMutation("footer-trusted-after-first-read", "TestForgedChunkIsNeverReturned", "Not equal", authenticatePath,
			"if sha256.Sum256(page) != digest {", "if false {"),
		newMutation("large-frame-trusted-after-first-read", "TestForgedRecordInALargeBlockIsNeverReturned", "An error is expected", readerPath,
			"actual != expected.hash {", "false {"),
		newMutation("replay-not-compared", "TestForgedOpenChunkIsDetected", "record differs from the ledger", "storage/chunkstore/replay.go",
			"if !bytes.HasPrefix(", "if false && !bytes.HasPrefix("),
		newMutation("scan-undoes-later-values", "TestScansAndMultiGetsMatchTheEarlierState", "Not equal", "server/history/undo_index.go",
			"case previous <= x.asOf && ", "case "),
	)
}
