package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations let files accumulate on a disk.
func init() {
	newMutation := func(name, packagePath, test, expectedFailure string, edits ...overlay.Replacement) mutation {
		return mutation{name: "disk-space/" + name, edits: edits, packagePath: "./internal/" + packagePath, test: test, expectedFailure: expectedFailure}
	}
	registerMutations(
		newMutation("removed-table-waits-without-limit", "base/trash", "TestExcessOfRemovedTablesDoesNotAccumulate", "is not less than or equal to",
			replaceText("base/trash/reuse.go", " && time.Since(file.removedAt).Abs() < maxReuseDelay", "")),
		newMutation("discard-assumes-a-layout", "testkit/bench", "TestArchiveEndIsFoundAndChunksOfBothLayoutsAreDiscarded", "exists",
			replaceText("storage/archive/discard.go", "stored.ObjectName", "a.GetChunkObjectName(stored.Name)")),
		newMutation("lower-tier-delays-nothing", "storage/engine", "TestBacklogOfALowerTierDelaysIngests", "run_count=",
			replaceText("storage/engine/policy.go", "runCount > 1 {", "runCount < 0 {")),
		newMutation("shared-table-counts-twice", "server/volume", "TestRetainersCountEachReplacedTableOnce", "Not equal",
			replaceText("server/volume/retainers.go", " - min(later[inode], sizeBytes)", "")),
		newMutation("original-is-deleted-before-the-repair", "server/node", "TestLowDiskDeletesDamagedOriginalsOnlyAfterTheRepair", "deleted before the repair",
			replaceText("server/node/retainers.go", " && m.isRepaired()", "")),
		newMutation("original-is-never-deleted", "server/node", "TestLowDiskDeletesDamagedOriginalsOnlyAfterTheRepair/repaired", "the originals stay",
			replaceText("server/node/retainers.go", "m.disk.FS.RemoveAll(path)", "path")),
		newMutation("release-delay-ignores-free-space", "server/volume", "TestRetentionChecksFollowTheWriteRate", "the disk fills during releaseDelay",
			replaceText("server/volume/retainers.go", "freeBytes-freeBytes/4", "0")),
		newMutation("scrub-is-not-canceled", "server/node", "TestLowDiskCancelsTheScrubWhichFreesItsFilesAndStartsAgain", "is not canceled and repeated",
			replaceText("server/node/retainers.go", "Release: m.scrubber.CancelDigestPass}", "Release: func() {}}")),
	)
}
