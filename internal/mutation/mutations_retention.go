package main

import "hubbard.example/ledgerkv/internal/overlay"

func init() {
	const retentionPath = "internal/snapshot/retention.go"
	register := func(name, oldText, newText, expectedFailure string) {
		registerMutations(mutation{
			name:            "retention/" + name,
			edits:           []overlay.Replacement{{Path: retentionPath, Old: oldText, New: newText}},
			packagePath:     "./internal/simulation",
			test:            "TestRetentionKeepsEverySnapshotFromOldestBase",
			expectedFailure: expectedFailure,
		})
	}
	register("removes-through-newest-base", "var names []string", "var names []string; retention.OldestBase = retention.NewestBase", "P3: it lacks the")
	register("removes-oldest-base", "index < retention.OldestBase.Index", "index <= retention.OldestBase.Index", "has 0 files")
	register("no-overlap", "r.NewestBase = point", "r.NewestBase, r.OldestBase = point, point", "retained snapshots of")
}
