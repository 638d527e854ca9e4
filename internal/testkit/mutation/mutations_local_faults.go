package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations let a node trust what it reads from its own memory, files or clock.
func init() {
	newMutation := func(name, packagePath, test, expectedFailure string, edits ...overlay.Replacement) mutation {
		return mutation{name: "local-fault/" + name, edits: edits, packagePath: packagePath, test: test, expectedFailure: expectedFailure}
	}
	registerMutations(
		newMutation("flush-publishes-active-writes", "./internal/storage/store", "TestFlushDoesNotPublishTheBatchThatIsBeingApplied", "Not equal",
			replaceText("storage/store/visible_state.go", "s.visible.Store(&state)", "s.publishStateLocked()")),
		newMutation("json-checksum-ignored", "./internal/server/config", "TestNoInvertedBitChangesTheKnownMembership", "Not equal",
			replaceText("base/checkedjson/checkedjson.go", "return true, ErrChecksum", "return true, nil")),
		newMutation("changed-trust-file-accepted", "./internal/storage/datadir", "TestChangedTrustFileIsRefused", "An error is expected",
			replaceText("storage/datadir/identity.go", "actual.GenesisHash != f.genesisHash:", "false:")),
		newMutation("peer-with-other-genesis-accepted", "./internal/network/transport", "TestIdentityMismatchIsRefusedAndLoggedOnBothSides", "Routes served a refused request",
			replaceText("network/transport/identity.go", "case header.Get(genesisHeader) != \"\" &&", "case false &&")),
		newMutation("block-tag-ignored", "./internal/storage/engine", "TestBlockOfAnotherOffsetOrTableIsDamage", "Expected error with",
			replaceText("storage/engine/block_tag.go", "if err == nil && id != 0 &&", "if false &&")),
		newMutation("untagged-block-not-compared-with-index", "./internal/storage/engine", "TestMisplacedBlockOfAnEarlierReleaseIsDamage", "Expected error with",
			replaceText("storage/engine/block_tag.go", "if !bytes.Equal(rows.Key, expected) {", "if false {")),
		newMutation("table-not-bound-to-manifest", "./internal/storage/engine", "TestReplacedTableIsDamage", "Expected error with",
			replaceText("storage/engine/table.go", "listed.tablesHash != 0 &&", "false &&")),
		newMutation("live-tables-not-scrubbed", "./internal/storage/store", "TestScrubVerifiesTablesThatAreInNoSnapshot", "Expected error with",
			replaceText("storage/store/verify_snapshots.go", "return s.verifyLiveTables(names, cursor, throttle, recordCursor)", "return nil")),
	)
}
