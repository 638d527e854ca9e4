package ledger_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestCheckMembershipChange(t *testing.T) {
	genesis, _ := newGenesis(t, 1, 1024)
	previous := genesis.GetMembership()
	newID := previous.HighestID + 1
	member, _, err := genesis.GenerateMember(newID, rand.NewChaCha8([32]byte{9}))
	require.NoError(t, err)
	otherKey, _, err := genesis.GenerateMember(1, rand.NewChaCha8([32]byte{8}))
	require.NoError(t, err)
	for expectedError, change := range map[string]func(next *ledger.Membership, learner *ledger.Node){
		"":                   func(*ledger.Membership, *ledger.Node) {},
		"previous version":   func(next *ledger.Membership, _ *ledger.Node) { next.PreviousVersion++ },
		"highest ID":         func(next *ledger.Membership, _ *ledger.Node) { next.HighestID++ },
		"must be a learner":  func(_ *ledger.Membership, learner *ledger.Node) { learner.IsLearner = false },
		"became a learner":   func(next *ledger.Membership, _ *ledger.Node) { next.Nodes[0].IsLearner = true },
		"another public key": func(next *ledger.Membership, _ *ledger.Node) { next.Nodes[0].Member = otherKey },
		"removes 2 members":  func(next *ledger.Membership, _ *ledger.Node) { next.Nodes = next.Nodes[1:] },
		"0 voters":           func(next *ledger.Membership, learner *ledger.Node) { next.Nodes = []ledger.Node{*learner} },
		"has name":           func(_ *ledger.Membership, learner *ledger.Node) { learner.PublicKey = otherKey.PublicKey },
		"of key data":        func(_ *ledger.Membership, learner *ledger.Node) { learner.PublicKey += "\n" },
		"longer than":        func(_ *ledger.Membership, learner *ledger.Node) { learner.PeerAddress = strings.Repeat("a", 301) },
	} {
		nodes := append(slices.Clone(previous.Nodes), ledger.Node{Member: member, IsLearner: true})
		next := &ledger.Membership{Version: 9, PreviousVersion: 1, HighestID: newID, Nodes: nodes}
		change(next, &nodes[len(nodes)-1])
		if err := genesis.CheckMembershipChange(previous, next); expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expectedError)
		}
	}
}

func FuzzDecodeMembership(f *testing.F) {
	genesis, _ := newGenesis(f, 1, 1024)
	f.Add(genesis.GetMembership().AppendPayload(nil))
	f.Add([]byte{0, 1, 1, 200})
	f.Fuzz(func(t *testing.T, payload []byte) {
		if membership, err := ledger.DecodeMembership(2, payload); err != nil {
			require.ErrorIs(t, err, ledger.ErrInvalidMembership)
		} else {
			require.Equal(t, payload, membership.AppendPayload(nil))
		}
	})
}

func FuzzDecodeKeptCheckpoint(f *testing.F) {
	verifier, signatures := signCheckpoint(f, 1, 1, 2, 3)
	signedNote := verifier.EncodeNote(testCheckpoint, signatures)
	f.Add(signedNote)
	f.Add(ledger.EncodeKeptCheckpoint(signedNote, []ledger.Handover{{Record: []byte{5}, Checkpoint: string(signedNote)}}))
	genesis, _ := newGenesis(f, 1, 1024)
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, chain, err := ledger.DecodeKeptCheckpoint(content); err == nil && len(chain) > 0 {
			_, err = ledger.NewVerifier(genesis, chain...)
			require.Error(t, err, "no voter signed a handover")
		}
	})
}
