package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	registerMutations(mutation{
		name:            "provision/trusts-one-members-authorities",
		edits:           []overlay.Replacement{replaceText("network/pki/files.go", "index > 0 && !slices.ContainsFunc", "index < 0 && !slices.ContainsFunc")},
		packagePath:     "./internal/admin/provision",
		test:            "TestAddedNodeTrustsNoClientAuthorityThatAMemberLacks",
		expectedFailure: "An error is expected",
	})
}
