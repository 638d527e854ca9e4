package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	register := func(name, packageName, fileName, oldText, newText, test, expectedFailure string) {
		registerMutations(mutation{
			name:            "audit/" + name,
			edits:           []overlay.Replacement{{Path: packageName + "/" + fileName, Old: oldText, New: newText}},
			packagePath:     "./" + packageName,
			test:            test,
			expectedFailure: expectedFailure,
		})
	}
	register("releases-unsigned-tail", "audit", "signed_reader.go", "releasable := r.coverage.SignedVersion", "releasable := chunk.end.Version", "TestNoReaderReturnsAnAlteredRecord", "forge")
	register("trusts-second-read", "audit", "spans.go", "!bytes.Equal(actual.Sum(nil), b.expectedHash)", "bytes.Equal(nil, b.expectedHash)", "TestArchiveCannotChangeAChunkBetweenReads", "forge")
	register("root-from-second-read", "audit", "roots.go", "if tree != expected {", "if false {", "TestArchiveCannotChangeAChunkBetweenReads", "forge")
	register("ignores-second-root", "ledger", "fork.go", "exists && root != other[size]", "exists && false", "TestReceiptAndKeptCheckpointThatProveAForkFail", "size 5")
}
