package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations keep outdated trust in force, disclose a secret, or break a membership procedure.
func init() {
	newMutation := func(name, packagePath, test, expectedFailure string, edit overlay.Replacement) mutation {
		return mutation{name: name, edits: []overlay.Replacement{edit}, packagePath: packagePath, test: test, expectedFailure: expectedFailure}
	}
	const httpapi, provision, testRemovedNode = "./internal/server/httpapi", "./internal/admin/provision", "TestRemovedNodeKeepsItsPrincipalsAndGetsNoCertificate"
	registerMutations(
		newMutation("trust/verification-outlives-its-authorities", httpapi, "TestChangeOfClientAuthoritiesAppliesToOpenConnections", "after the addition of the CA",
			replaceText("network/pki/chain.go", "last.material == c.identity.current.Load() && ", "")),
		newMutation("trust/removal-ignored-by-open-connection", httpapi, "TestChangeOfClientAuthoritiesAppliesToOpenConnections", "after the removal of the CA",
			replaceText("server/httpapi/certificate.go", "v.chain != nil && v.chain.Check() != nil", "false")),
		newMutation("trust/final-refusal-by-one-clock", httpapi, "TestCertificateRefusalIsFinalOnlyAtTheMajorityTime", "expired certificate",
			replaceText("server/httpapi/certificate.go", " || pki.IsValidAt(leaf, majorityTime)", "")),
		newMutation("trust/final-authority-refusal-by-one-clock", httpapi, "TestCertificateRefusalIsFinalOnlyAtTheMajorityTime", "expired CA",
			replaceText("network/pki/chain.go", " || IsValidAt(certificate, referenceTime)", "")),
		newMutation("trust/pins-expired-certificate", "./internal/cli", "TestRotationRefusesAnUnusableCertificate", "the credentials changed",
			replaceText("cli/principal_issue.go", "now.After(pinned.NotAfter)", "false")),
		newMutation("trust/skips-truncated-pem-block", "./client", "TestPEMFilesLoseNoBlock", "An error is expected",
			replaceText("base/textfile/pem.go", "if blockLines != nil {", "if false {")),
		newMutation("trust/only-the-leaf-expires", "./internal/network/pki", "TestChainEndsWithItsAuthority", "An error is expected",
			replaceText("network/pki/chain.go", "getExpiry(verified)", "getExpiry(verified[:1])")),
		newMutation("trust/untrusted-peer-stays-connected", "./internal/network/transport", "TestRemovalOfAnAuthorityEndsOpenStreams", "has closed the streams",
			replaceText("network/pki/tls.go", "_ = socket.Close()", "_ = socket")),
		newMutation("trust/finalized-with-a-client-authority", "./tests", "TestUpgradeIsNotFinalizedWhileAClientAuthorityCanIssueMembers", "An error is expected",
			replaceText("server/service/members.go", "len(status.UnusedAuthorities) > 0", "false")),
		newMutation("trust/client-authority-issues-a-member", "./internal/network/transport", "TestClusterVersion1RefusesAnAuthorityThatNoMemberUses", "An error is expected",
			replaceText("network/transport/identity.go", "return t.checkSenderAuthority(request, senderID)", "return nil")),
		newMutation("trust/ready-after-expiry", "./tests", "TestNodeWithAnExpiredCertificateIsNotReady", "the node is ready with an expired certificate",
			replaceText("server/node/security.go", "!time.Now().After(s.identity.GetExpiry())", "true")),
		newMutation("trust/exposed-signing-key", "./tests", "TestInsecureNodeRefusesAnExposedSigningKey", "does not contain",
			replaceText("server/node/security.go", "nodeConfig.CheckSigningKeyMode()", "nil")),
		newMutation("trust/delayed-read-not-rechecked", httpapi, "TestDelayedReadOfAnIsolatedNodeIsRefused", "Not equal",
			replaceText("server/service/authorize.go", "return s.syncPrincipals(call)", "return nil")),
		newMutation("trust/principals-forgotten-at-restart", "./tests", testRemovedNode, "the restarted node knows the principal",
			replaceText("server/node/saved_principals.go", "s.loaded.Store(table)", "_ = table")),
		newMutation("trust/key-in-the-reason", "./internal/server/node", "TestReasonsShowNoQuotedKey", "secret",
			replaceText("server/node/redact.go", `"[redacted]"`, `"$0"`)),
		newMutation("trust/client-reads-authorities-once", "./client", "TestRunningClientFollowsItsAuthorityFile", "after the addition",
			replaceText("../client/trust.go", "f.roots.Store(roots)\n\t}", "_ = roots\n\t}")),
		newMutation("trust/client-keeps-untrusted-connection", "./client", "TestRunningClientFollowsItsAuthorityFile", "after the removal",
			replaceText("../client/connection.go", "!c.trust.isTrusted()", "false")),
		newMutation("trust/client-returns-to-first-certificate", "./client", "TestRotationNeverReturnsToAnEarlierCertificate", "during the second rotation",
			replaceText("../client/credentials.go", "lastLoaded.Store(&current)", "return &current, nil")),
		newMutation("trust/status-token-to-any-address", "./client", "TestStatusSendsNoTokenToAnotherService", "An error is expected",
			replaceText("../client/http_client.go", "if o.isConfiguredAddress(address) {", "if true {")),
		newMutation("procedures/status-ignores-members", "./client", "TestNodeStatusSavesTheMembers", "elements differ",
			replaceText("../client/status.go", "asksForMembers: c.discovery != nil", "asksForMembers: false")),
		newMutation("procedures/removal-not-recorded", provision, "TestRecordMembersMarksRemovedNodes", "Not equal",
			replaceText("admin/provision/follow_members.go", "if !hasRemovalRecord(clusterDirectory, id) {", "if false {")),
		newMutation("procedures/shared-lock", provision, "TestLockExcludesOtherCommandsAndDeletesStagedKeys", "the directory is locked",
			replaceText("admin/provision/lock.go", "syscall.LOCK_EX", "syscall.LOCK_SH")),
		newMutation("procedures/incomplete-directory-accepted", provision, "TestRepeatedAdditionRefusesAnIncompleteDirectory", "An error is expected",
			replaceText("admin/provision/add_node.go", "err == nil && !existing.Insecure", "false")),
		newMutation("procedures/replaced-node-omitted", provision, "TestNewNodeListsEveryMemberThatKeepsItsAddress", "Not equal",
			replaceText("admin/provision/add_node.go", " && sharesAddress(member, added)", "")),
		newMutation("procedures/shared-address-listed", provision, "TestNewNodeListsEveryMemberThatKeepsItsAddress", "Not equal",
			replaceText("admin/provision/add_node.go", "other.ID > member.ID && sharesAddress(member, other)", "false")),
		newMutation("procedures/marker-of-another-node", "./internal/server/config", "TestMarkersApplyOnlyToTheirOwner", "Not equal",
			replaceText("server/config/marker.go", " && marker.NodeID == c.NodeID", "")),
		newMutation("procedures/recorded-address-kept", "./internal/replication/replica", "TestConfiguredAddressesReplaceRecordedOnes", "Not equal",
			replaceText("replication/replica/member_changes.go", `; peerAddress != ""`, `; node.PeerAddress == ""`)),
		newMutation("procedures/replacement-not-inherited", "./internal/replication/membership", "TestReplacementOfAReplacementRemovesBothNodes", "Not equal",
			replaceText("replication/membership/change.go", "= replaced.ReplacedID", "= 0 * replaced.ReplacedID")),
	)
}
