package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations admit a non-member to the peer port, lift a bound on callers without a credential, or remove a guard from the node.
func init() {
	newMutation := func(name, packagePath, test, expectedFailure string, edit overlay.Replacement) mutation {
		return mutation{name: "guards/" + name, edits: []overlay.Replacement{edit}, packagePath: packagePath, test: test, expectedFailure: expectedFailure}
	}
	const pki, httpapi, members, testMembers = "./internal/network/pki", "./internal/server/httpapi", "network/pki/members.go", "TestOnlyTheHolderOfAMemberKeyIsAdmitted"
	registerMutations(
		newMutation("proof-is-not-verified", pki, testMembers, "the impostor",
			replaceText("network/pki/member_proof.go", " && member.VerifyTLSKey(computeKeyHash(presented[0]), proof.SubjectKeyId)", "")),
		newMutation("caller-without-proof-is-admitted", pki, testMembers, "the impostor calls",
			replaceText(members, "return i.confirmKeyAtAddress(ctx, id, address, keyHash)", "return nil")),
		newMutation("any-authority-at-member-address", pki, testMembers, "the impostor answers",
			replaceText(members, "!isProven && i.members.getPeerKey(id).HasProven", "false")),
		newMutation("unknown-node-of-any-authority", pki, testMembers, "an unknown node calls",
			replaceText(members, "\treturn i.checkMemberAuthority(chain)", "\treturn nil")),
		newMutation("history-replaces-proof", pki, "TestUnknownMemberIsAdmittedOnlyWithItsProof", "Error Trace",
			replaceText(members, " || !hasValidProof(member, presented)", "")),
		newMutation("peer-expires-by-one-clock", pki, "TestPeerCertificateExpiresAtTheMajorityTime", "An error is expected",
			replaceText(members, "i.members.GetMajorityTime().After(expiry)", "false")),
		newMutation("parsed-chain-is-unbounded", pki, "TestClientPortBoundsTheParsedSizeOfAChain", "An error is expected",
			replaceText("network/pki/parsed_size.go", " + countListBytes(", " + 0*countListBytes(")),
		newMutation("large-handshake-counts-once", pki, "TestLargeHandshakesCountAsSeveralConnections", "Error Trace",
			replaceText("network/pki/admission.go", "c.readBytes/weightUnitBytes", "1")),
		newMutation("anonymous-requests-are-unpaced", "./internal/server/clientport", "TestExhaustedAnonymousShareDelaysOnlyAnonymousConnections", "requests without a credential",
			replaceText("server/clientport/anonymous_share.go", "c.secured.tls == nil || c.isAuthenticated.Load()", "true")),
		newMutation("statement-reserves-memory", httpapi, "TestNoRouteWithoutACredentialReservesMemory", "the body of",
			replaceText("server/httpapi/succession.go", "exemptBodyBytes - 1", "maxSuccessionBodyBytes")),
		newMutation("admin-locks-itself-out", httpapi, "TestNoChangeOfPrincipalsLocksTheAdminsOut", "a lockout",
			replaceText("model/access/lockout.go", `credential.TokenSHA256 != ""`, "true")),
		newMutation("absent-rate-limit-is-removed", httpapi, "TestAbsentRateLimitIsKept", "Not equal",
			replaceText("server/service/principals.go", "change.RateLimit = previous.RateLimit", "_ = previous")),
		newMutation("create-is-no-right", httpapi, "TestEveryRouteForAnyRightAcceptsCreate", "the right create",
			replaceText("model/access/rights.go", "AllRights | Create", "AllRights")),
		newMutation("chosen-id-reads-legacy-session", httpapi, "TestChosenIDIsNoEntryOfAnEarlierOutbox", "does not contain",
			replaceText("server/service/identity.go", "!mayBeRandomEntryID(opening, request.Number)", "false")),
		newMutation("shutdown-leaves-connections", "./internal/server/clientport", "TestShutdownClosesIncompleteRequestsAtItsTimeout", "Error Trace",
			replaceText("server/clientport/port.go", "connection.Abort()", "_ = connection")),
	)
}
