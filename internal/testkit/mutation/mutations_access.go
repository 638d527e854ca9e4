package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations let a request, or a peer, pass without the authority for it.
func init() {
	newMutation := func(name, packageName, test, expectedFailure string, edit overlay.Replacement) mutation {
		return mutation{name: name, edits: []overlay.Replacement{edit}, packagePath: "./internal/" + packageName, test: test, expectedFailure: expectedFailure}
	}
	const testChange = "TestRequestNeverFollowsAChangeOfItsPrincipal"
	registerMutations(
		newMutation("revocation/speculative-change-ignored", "replication/sequencer", testChange+"/change_is_speculative", "Not equal",
			replaceText("replication/sequencer/principal.go", "write.value.entry.ID.Version)", "0*write.value.entry.ID.Version)")),
		newMutation("revocation/stored-change-ignored", "replication/sequencer", testChange+"/change_is_stored", "Not equal",
			replaceText("replication/sequencer/principal.go", "p.principalVersion = max(p.principalVersion, entry.ID.Version)", "_ = entry")),
		newMutation("revocation/forgotten-by-new-leader", "replication/sequencer", testChange+"/leader_is_new", "Not equal",
			replaceText("replication/sequencer/speculation.go", "cmp.Or(base.SystemVersion, base.LastVersion)", "cmp.Or[ledger.Version](0)")),
		newMutation("revocation/refusal-before-its-commit", "replication/sequencer", testChange+"/change_is_speculative", "must wait for the commit",
			replaceText("replication/sequencer/principal.go", "batch != nil && !batch.committed", "false")),
		newMutation("revocation/read-not-rechecked", "server/httpapi", "TestChangeDuringARequestIsChecked", "Not equal",
			replaceText("server/service/authorize.go", "call.principal == nil || !s.GetAuthentication(call).IsSuperseded()", "true")),
		newMutation("revocation/cached-lookup-outlives-a-change", "server/httpapi", "TestEachRequestOfAConnectionHasItsOwnPrincipal", "status after a change",
			replaceText("model/access/table.go", " || cache.changeCount != changeCount", "")),
		newMutation("revocation/cached-lookup-serves-another-credential", "server/httpapi", "TestEachRequestOfAConnectionHasItsOwnPrincipal", "status of principal other",
			replaceText("model/access/table.go", " || cache.credentials != *credentials", "")),
		newMutation("revocation/cached-hash-serves-another-token", "server/httpapi", "TestEachRequestOfAConnectionHasItsOwnPrincipal", "status of principal other",
			replaceText("server/httpapi/credentials.go", "subtle.ConstantTimeCompare(token, t.token) == 0", "subtle.ConstantTimeEq(int32(len(token)), int32(len(t.token))) == 0")),
		newMutation("pin/not-checked-by-the-leader", "replication/sequencer", "TestWriteByCommonNameNeverFollowsAPin", "Not equal",
			replaceText("replication/sequencer/principal.go", `hash != "" {`, `hash == "?" {`)),
		newMutation("pin/not-checked-for-a-node-behind-the-upgrade", "replication/sequencer", "TestWriteByCommonNameNeverFollowsAPin", "Not equal",
			replaceText("replication/sequencer/principal.go", "!request.Credential.IsStated &&", "false &&")),
		newMutation("pin/not-seen-by-open-requests", "model/access", "TestPinSupersedesOnlyItsCertificatesUseOfTheCommonName", "the pinned certificate keeps its common name",
			replaceText("model/access/authentication.go", "|| a.table != nil &&", "|| false &&")),
		mutation{name: "pin/key-not-written", packagePath: "./tests", test: "TestPinEndsTheUseOfTheCommonNameOnEveryNode", expectedFailure: "a write by common name follows the pin",
			edits: []overlay.Replacement{replaceText("server/service/pins.go", "access.AddPinWrites(request, previousRecord, &change.Record)", "_ = request")}},
		newMutation("principal/expected-name-not-rechecked", "server/service", "TestWriteExecutesOnlyAsTheRequiredPrincipal", "Not equal",
			replaceText("server/service/authenticate.go", "return call.checkExpectedPrincipal()", "return nil")),
		newMutation("peer/sender-not-bound-to-certificate", "network/transport", "TestPeerPortAcceptsOnlyTheNamedMember", "other ",
			replaceText("network/transport/identity.go", "t.options.Identity == nil", "true")),
	)
}
