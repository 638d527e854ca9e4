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
	register("trusts-second-read", "audit", "spans.go", "!bytes.Equal(actual, b.expectedHash)", "bytes.Equal(actual, nil)", "TestArchiveCannotChangeAChunkBetweenReads", "forge")
	register("root-from-second-read", "audit", "roots.go", "if tree != expected {", "if false {", "TestArchiveCannotChangeAChunkBetweenReads", "forge")
	register("covers-unexamined-records", "audit", "signatures.go", "examinedVersion := reader.coverage.lastVersion", "examinedVersion := ^ledger.Version(0)", "TestCoverageEndsAtTheLastExaminedRecord", "Not equal")
	register("skips-earlier-kept-checkpoint", "audit", "signed_reader.go", "r.kept.Version+1 < files[0].name.FirstVersion {", "false {", "TestKeptCheckpointBeforeTheFirstChunkFails", "An error is expected")
	register("skips-later-kept-checkpoint", "audit", "signed_reader.go", " && chunk.end.Version >= r.kept.Version {", " {", "TestKeptCheckpointAppliesToEveryRange", "Should be true")
	register("drops-credential-before-printing", "internal/cli", "operatorcmd/principal_issue.go", `dropsCurrent && secrets.Token != ""`, "false", "TestRotationDropsTheOldCredentialOnlyAfterPrintingTheToken", "does not contain")
	register("ignores-second-root", "ledger", "fork.go", "exists && root != other[size]", "exists && false", "TestReceiptAndKeptCheckpointThatProveAForkFail", "size 5")
}
