package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	const (
		propertyTest = "TestNewLedgerAllowsOnlyWhatTheKeptAndEveryLaterVersionAllowed"
		settingsFile = "replication/continuation/settings.go"
	)
	newMutation := func(name, test, expectedFailure string, edits ...overlay.Replacement) mutation {
		return mutation{name: "restored-settings/" + name, edits: edits, packagePath: "./internal/replication/continuation", test: test, expectedFailure: expectedFailure}
	}
	registerMutations(
		newMutation("undeclared-kind", "TestEveryKindOfSystemKeyHasADeclaredMerge", "which systemKeyKinds lacks",
			replaceText("replication/continuation/discarded.go", "{key: ledger.CutsKey,", "{key: ledger.DeletionIndexKey,")),
		newMutation("write-excludes-create", propertyTest, "right create",
			replaceText("model/access/intersect.go", "common |= Create", "common |= 0")),
		newMutation("later-rate-ignored", propertyTest, "rate limit",
			replaceText("model/access/intersect.go", "return max(left, right)", "return left")),
		newMutation("pin-released", propertyTest, ": right ",
			replaceText("replication/continuation/principals.go", "if !mayGainRights && !history.hasHolderWithoutGrants {", "if mayGainRights || !history.hasHolderWithoutGrants {")),
		newMutation("later-rule-dropped", propertyTest, ": rules",
			replaceText(settingsFile, "if len(rules) > len(removalIDs) {", "if len(rules) < len(removalIDs) {")),
		newMutation("shorter-retention-revived", propertyTest, "retention of",
			replaceText(settingsFile, "max(policy.Seconds, seconds), later.ChangeID", "policy.Seconds, later.ChangeID")),
		newMutation("policy-overlaps-rule", propertyTest, "a policy overlaps a rule",
			replaceText(settingsFile, "range m.addedRules {", "range m.addedRules[:0] {")),
		newMutation("replaced-key-revived", propertyTest, "succession key",
			replaceText(settingsFile, `m.Succession.PublicKey = ""`, "m.Succession.PublicKey = keptKey")),
	)
}
