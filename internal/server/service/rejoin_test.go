package service

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

type mockVoters struct {
	MemberBackend
	reported transaction.Item
}

func (m mockVoters) GetRejoinPlan(context.Context, string) (cluster.RejoinPlan, []transaction.Item, error) {
	return cluster.RejoinPlan{Refusal: "the caller is authorized"}, []transaction.Item{m.reported}, nil
}

func TestConfirmationNeedsTheRightInEveryNewerRecord(t *testing.T) {
	const knownVersion = 10
	credential, admin := access.Credential{CommonName: "current"}, []access.Grant{{Rights: access.Admin}}
	current := access.Record{Name: "anna", Grants: admin, Credentials: []access.Credential{credential}}
	for name, testCase := range map[string]struct {
		record   access.Record
		version  ledger.Version
		expected *Code
	}{
		"unchanged":    {current, knownVersion + 1, CodeChangeRefused},
		"older record": {access.Record{Name: "anna"}, knownVersion - 1, CodeChangeRefused},
		"revoked":      {access.Record{Name: "anna", Revoked: true}, knownVersion + 1, CodePermissionDenied},
		"no grant":     {access.Record{Name: "anna", Credentials: current.Credentials}, knownVersion + 1, CodePermissionDenied},
		"rotated":      {access.Record{Name: "anna", Grants: admin, Credentials: []access.Credential{{CommonName: "new"}}}, knownVersion + 1, CodePermissionDenied},
	} {
		s := &Service{members: mockVoters{reported: transaction.Item{Value: testCase.record.Encode(), ID: ledger.TransactionID{Term: 2, Version: testCase.version}}}}
		call := &Call{Credentials: [2]access.Credential{credential}, principal: &access.Principal{Record: current, ID: ledger.TransactionID{Term: 2, Version: knownVersion}}}
		_, failure := s.ConfirmDisks(call, true)
		require.Equal(t, testCase.expected, failure.Code, name)
	}
}

func (m mockVoters) ListLoggedAdmins(context.Context) []transaction.Item {
	return []transaction.Item{m.reported}
}

type leaderlessBackend struct{ Backend }

func (leaderlessBackend) GetStatus() cluster.Status {
	return cluster.Status{}
}

func TestRejoinAcceptsTheCredentialOfALoggedRotation(t *testing.T) {
	rotated := access.Record{Name: "anna", Grants: []access.Grant{{Rights: access.Admin}}, Credentials: []access.Credential{{CommonName: "new"}}}
	item := transaction.Item{Key: transaction.GetPrincipalKey("anna"), Value: rotated.Encode(), ID: ledger.TransactionID{Term: 2, Version: 11}}
	s := &Service{backend: leaderlessBackend{}, members: mockVoters{reported: item}, principals: access.NewTable(access.Record{Name: "anna"})}
	call := &Call{Credentials: [2]access.Credential{{CommonName: "new"}}}
	require.NotNil(t, s.findRotatedAdmin(call), "the admin of the new credential")
	require.Nil(t, s.Authorize(call, OperationRejoin))
	require.Nil(t, s.findRotatedAdmin(&Call{Credentials: [2]access.Credential{{CommonName: "other"}}}))

	// A change of a later term discards the rotation, although its version is lower.
	item.Value, item.ID = new(access.Record{Name: "anna", Revoked: true}).Encode(), ledger.TransactionID{Term: 3, Version: 10}
	require.NoError(t, s.principals.ApplyItems([]transaction.Item{item}, 0))
	require.Nil(t, s.findRotatedAdmin(call), "the admin of a discarded rotation")
}
