package ledger_test

import (
	"crypto/rand"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// signedGenesis is a ledger of one member.
type signedGenesis struct {
	*ledger.Genesis
	signer *ledger.Signer
}

// newSignedGenesis continues parent after lastVersion, unless parent is nil.
func newSignedGenesis(t *testing.T, parent *ledger.Genesis, lastVersion, snapshotInterval ledger.Version) signedGenesis {
	genesis, keys, err := ledger.NewGenesis("port", 4096, snapshotInterval, []ledger.NodeID{1}, 5, rand.Reader)
	require.NoError(t, err)
	if parent != nil {
		term, hash := parent.GetID().Term, ledger.Hash{}.String()
		genesis.Parent = &ledger.Parent{
			LedgerID: parent.LedgerID, TransactionID: ledger.TransactionID{Term: term, Version: lastVersion},
			TreeRoot: hash, StateDigest: hash, FirstTerm: term + 100, Genesis: parent,
		}
	}
	parsed, err := ledger.ParseGenesis(genesis.GetRecord().Payload)
	require.NoError(t, err)
	signer, err := ledger.NewSigner(parsed, keys[1])
	require.NoError(t, err)
	return signedGenesis{parsed, signer}
}

func (g signedGenesis) signVersion(t *testing.T, version ledger.Version) []byte {
	verifier, err := ledger.NewVerifier(g.Genesis)
	require.NoError(t, err)
	checkpoint := ledger.Checkpoint{Version: version}
	return verifier.EncodeNote(checkpoint, map[ledger.NodeID][]byte{1: g.signer.SignCheckpoint(checkpoint)})
}

func TestSnapshotVersionsAcrossRestores(t *testing.T) {
	root := newSignedGenesis(t, nil, 0, 4)
	for firstCut := ledger.Version(1); firstCut <= 9; firstCut++ {
		child := newSignedGenesis(t, root.Genesis, firstCut, 3)
		for secondCut := firstCut + 1; secondCut <= firstCut+6; secondCut++ {
			genesis := newSignedGenesis(t, child.Genesis, secondCut, 2)
			var last ledger.Version
			var count uint64
			for version := ledger.Version(1); version < 24; version++ {
				isGenesis := version == 1 || version == firstCut+1 || version == secondCut+1
				isSnapshot := !isGenesis && (version == firstCut+2 || version == secondCut+2 || version%genesis.GetGenesisAt(version).SnapshotInterval == 0)
				if isSnapshot {
					last, count = version, count+1
				}
				require.Equal(t, []any{isGenesis, isSnapshot, last, count},
					[]any{genesis.IsGenesisVersion(version), genesis.IsSnapshotVersion(version), genesis.GetLastSnapshotVersion(version), genesis.CountSnapshots(version)},
					"restores after %d and %d, version %d", firstCut, secondCut, version)
			}
		}
	}
}

func TestEachLedgerSignsOnlyItsOwnVersions(t *testing.T) {
	root := newSignedGenesis(t, nil, 0, 4)
	child, sibling := newSignedGenesis(t, root.Genesis, 10, 4), newSignedGenesis(t, root.Genesis, 10, 4)
	grandchild := newSignedGenesis(t, child.Genesis, 20, 4)
	verifier, err := ledger.NewVerifier(grandchild.Genesis)
	require.NoError(t, err)
	for _, version := range []ledger.Version{1, 10, 11, 20, 21, 30} {
		for _, signer := range []signedGenesis{root, child, sibling, grandchild} {
			_, err := verifier.OpenNote(signer.signVersion(t, version))
			require.Equal(t, grandchild.GetGenesisAt(version).LedgerID == signer.LedgerID, err == nil, "version %d: %v", version, err)
		}
	}
	_, err = verifier.OpenNote(root.signVersion(t, 11))
	require.ErrorIs(t, err, ledger.ErrDiscarded)
}

func TestRestoredLedgerAcceptsOnlyItsOwnClientTag(t *testing.T) {
	root := newSignedGenesis(t, nil, 0, 4)
	child := newSignedGenesis(t, root.Genesis, 10, 4)
	require.True(t, root.AcceptsClient(nil, []byte("gate")))
	require.False(t, child.AcceptsClient(nil, []byte("gate")))
	require.False(t, child.AcceptsClient(nil, []byte("gate"+ledger.GetClientTag(root.LedgerID))))
	require.True(t, child.AcceptsClient(nil, []byte("gate"+ledger.GetClientTag(child.LedgerID)+".suffix")))
	require.True(t, child.AcceptsClient([]byte("gate"+ledger.GetClientTag(child.LedgerID)), []byte("gate")))
	child.Parent.KeepsClientIDs = true
	require.True(t, child.AcceptsClient(nil, []byte("gate")))
}

func TestParseGenesisRefusesAnInvalidContinuation(t *testing.T) {
	for expected, modify := range map[string]func(*ledger.Genesis){
		"format version is 1":          func(g *ledger.Genesis) { g.FormatVersion = 1 },
		"only with the field genesis":  func(g *ledger.Genesis) { g.Parent.Genesis, g.Parent.KeepsClientIDs = nil, true },
		"genesis of parent":            func(g *ledger.Genesis) { g.Parent.Genesis.Members = nil },
		"parent genesis has ledger ID": func(g *ledger.Genesis) { g.Parent.Genesis = newSignedGenesis(t, nil, 0, 4).Genesis },
		"parent first version is 11":   func(g *ledger.Genesis) { g.Parent.FirstVersion = 11 },
		"parent first chunk header":    func(g *ledger.Genesis) { g.Parent.FirstVersion = 5 },
	} {
		genesis := newSignedGenesis(t, newSignedGenesis(t, nil, 0, 4).Genesis, 10, 4).Genesis
		modify(genesis)
		encoded, err := json.Marshal(genesis)
		require.NoError(t, err)
		_, err = ledger.ParseGenesis(encoded)
		require.ErrorContains(t, err, expected)
	}
}
