package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	const retentionPath = "internal/storage/snapshot/retention.go"
	register := func(name, oldText, newText, expectedFailure string) {
		registerMutations(mutation{
			name:            "retention/" + name,
			edits:           []overlay.Replacement{{Path: retentionPath, Old: oldText, New: newText}},
			packagePath:     "./internal/testkit/simulation",
			test:            "TestRetentionKeepsEverySnapshotFromOldestBase",
			expectedFailure: expectedFailure,
		})
	}
	register("removes-through-newest-base", "d.retained = Retained{", "retention.OldestBase = retention.NewestBase; d.retained = Retained{", "retained snapshots of")
	register("removes-oldest-base", "countBelow(contents.Bases, retention.OldestBase.Index)", "countBelow(contents.Bases, retention.OldestBase.Index+1)", "has 0 files")
	register("no-overlap", "r.NewestBase = point", "r.NewestBase, r.OldestBase = point, point", "retained snapshots of")
}
