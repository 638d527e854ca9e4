package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	const archive = "./internal/storage/archiver"
	registerMutations(
		mutation{
			name:            "archive/attest-a-damaged-object",
			edits:           []overlay.Replacement{replaceText("storage/archiver/attester.go", "(isDeclared || !errors.Is(err, archive.ErrDamaged))", "!errors.Is(err, archive.ErrDamaged)")},
			packagePath:     archive,
			test:            "TestDamagedSegmentIsNeitherAttestedNorPruned",
			expectedFailure: "a damaged object counts as archived",
		},
		mutation{
			name:            "archive/no-root-comparison",
			edits:           []overlay.Replacement{replaceText("storage/archiver/location_check.go", "err == nil && root != stored.Root", "false")},
			packagePath:     archive,
			test:            "TestNothingIsAddedToAnotherHistory",
			expectedFailure: `does not contain "another history"`,
		},
		mutation{
			name:            "archive/prune-while-not-whole",
			edits:           []overlay.Replacement{replaceText("storage/archiver/archiver.go", "a.hasInspected.Load() && a.progress.IsWhole && !a.lacksRecordsLocked()", "true")},
			packagePath:     archive,
			test:            "TestPartialCopyStopsPruningUntilItIsWhole",
			expectedFailure: "Not equal",
		},
		mutation{
			name:            "archive/scrub-follows-the-ledger",
			edits:           []overlay.Replacement{replaceText("storage/archiver/scrubber.go", "min(position.EndVersion, archived)", "archived")},
			packagePath:     archive,
			test:            "TestScrubEndsAcrossRestartsWhileTheLedgerOutgrowsIt",
			expectedFailure: "is not less than or equal to",
		},
	)
}
