package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

var testStatement = ledger.StateStatement{ID: ledger.TransactionID{Term: 2, Version: 100}, Root: ledger.Hash{1}, StateHash: ledger.Hash{2}}

type statementSigners struct {
	verifier *ledger.Verifier
	signers  map[ledger.NodeID]*ledger.Signer
}

func newStatementSigners(t testing.TB, seed byte) *statementSigners {
	t.Helper()
	genesis, keys := newGenesis(t, seed, ledger.DefaultChunkSizeBytes)
	verifier, err := ledger.NewVerifier(genesis)
	require.NoError(t, err)
	s := &statementSigners{verifier: verifier, signers: map[ledger.NodeID]*ledger.Signer{}}
	for id, key := range keys {
		s.signers[id], err = ledger.NewSigner(genesis, key)
		require.NoError(t, err)
	}
	return s
}

func (s *statementSigners) signStatement(statement ledger.StateStatement, ids ...ledger.NodeID) []byte {
	signatures := map[ledger.NodeID][]byte{}
	for _, id := range ids {
		signatures[id] = s.signers[id].SignStateStatement(statement)
	}
	return s.verifier.EncodeStateStatement(statement, signatures)
}

func (s *statementSigners) removeVoter(t *testing.T, id ledger.NodeID, version ledger.Version) {
	t.Helper()
	next := *s.verifier.GetMembership()
	next.PreviousVersion, next.Nodes = next.Version, slices.DeleteFunc(slices.Clone(next.Nodes), func(node ledger.Node) bool { return node.ID == id })
	record := ledger.Record{Kind: ledger.KindMembership, ID: ledger.TransactionID{Term: 2, Version: version}, Payload: next.AppendPayload(nil)}
	pending, err := s.verifier.AddMembershipRecord(record.AppendFrame(nil)[ledger.FrameHeaderBytes:])
	require.NoError(t, err)
	handover, signatures := pending.NewCheckpoint(version, ledger.Hash{3}), map[ledger.NodeID][]byte{}
	for id, signer := range s.signers {
		signatures[id] = signer.SignCheckpoint(handover)
	}
	s.verifier, _, err = pending.AddCheckpointRecord(pending.EncodeNote(handover, signatures))
	require.NoError(t, err)
}

func TestStateStatementNeedsAMajority(t *testing.T) {
	s := newStatementSigners(t, 1)
	valid, minority := s.signStatement(testStatement, 1, 3, 5), s.signStatement(testStatement, 1, 3)
	actual, err := s.verifier.OpenStateStatement(valid)
	require.NoError(t, err)
	require.Equal(t, testStatement, actual)

	other := testStatement
	other.StateHash[0]++
	otherText, _, _ := bytes.Cut(s.signStatement(other, 1), []byte("\n\n"))
	_, signatures, _ := bytes.Cut(valid, []byte("\n\n"))
	_, minoritySignatures, _ := bytes.Cut(minority, []byte("\n\n"))
	for name, encoded := range map[string][]byte{
		"empty":               nil,
		"minority":            minority,
		"repeated signatures": slices.Concat(minority, minoritySignatures),
		"other hash":          slices.Concat(otherText, []byte("\n\n"), signatures),
		"prefixed text":       slices.Concat(otherText, []byte("\n\n"), valid),
		"other ledger":        newStatementSigners(t, 2).signStatement(testStatement, 1, 2, 3, 4, 5),
		"too large":           slices.Concat(valid, bytes.Repeat(signatures, 100)),
	} {
		_, err := s.verifier.OpenStateStatement(encoded)
		require.ErrorIs(t, err, ledger.ErrInvalidStateStatement, name)
	}
	_, err = s.verifier.OpenNote(valid)
	require.ErrorIs(t, err, ledger.ErrInvalidCheckpoint)
}

func TestStateStatementAcrossMembershipChanges(t *testing.T) {
	s := newStatementSigners(t, 1)
	later := testStatement
	later.ID.Version = 200
	early, lateByFormerVoters := s.signStatement(testStatement, 1, 2, 3), s.signStatement(later, 1, 2, 3)

	s.removeVoter(t, 1, 150)
	_, err := s.verifier.OpenStateStatement(early)
	require.NoError(t, err)
	_, err = s.verifier.OpenStateStatement(lateByFormerVoters)
	require.ErrorContains(t, err, "signed by 2 of its 4 voters")

	s.removeVoter(t, 2, 160)
	_, err = s.verifier.OpenStateStatement(early)
	require.ErrorContains(t, err, "signed by 1 of the 3 current voters")
	_, err = s.verifier.OpenStateStatement(s.signStatement(testStatement, 4, 5))
	require.NoError(t, err, "later voters may sign an earlier state")
}

func FuzzOpenStateStatement(f *testing.F) {
	s := newStatementSigners(f, 1)
	f.Add(s.signStatement(testStatement, 1, 2, 3))
	f.Add([]byte("\n\n\n\n\n\n"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if actual, err := s.verifier.OpenStateStatement(encoded); err != nil {
			require.ErrorIs(t, err, ledger.ErrInvalidStateStatement)
		} else {
			require.Equal(t, testStatement, actual)
		}
	})
}
