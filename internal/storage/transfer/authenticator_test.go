package transfer

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func newTestGenesis(t testing.TB, snapshotInterval ledger.Version) (*ledger.Genesis, *ledger.Signer) {
	genesis, keys, err := ledger.NewGenesis("test", 4<<10, snapshotInterval, []ledger.NodeID{1}, 1, rand.NewChaCha8([32]byte{1}))
	require.NoError(t, err)
	signer, err := ledger.NewSigner(genesis, keys[1])
	require.NoError(t, err)
	return genesis, signer
}

// Whatever the checkpoints' lag and the buffer's size, SignedVersion never covers a rewritten record.
func TestAuthenticatorSignsOnlyTheOriginalRecords(t *testing.T) {
	genesis, signer := newTestGenesis(t, 1000)
	verifier, err := ledger.NewVerifier(genesis)
	require.NoError(t, err)
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var records []ledger.Record
		trees, signedVersion := []ledger.Tree{{}}, 1
		for version := 1; version <= 80; version++ {
			record := ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 2, Version: ledger.Version(version)}}
			if version > 1 && random.IntN(15) == 0 || version == 80 {
				signedVersion = max(signedVersion, version-1-random.IntN(4))
				checkpoint := verifier.NewCheckpoint(ledger.Version(signedVersion), trees[signedVersion].GetRootHash())
				record.Kind, record.Payload = ledger.KindCheckpoint, verifier.EncodeNote(checkpoint, map[ledger.NodeID][]byte{1: signer.SignCheckpoint(checkpoint)})
			}
			tree := trees[version-1]
			tree.AppendLeaf(record.AppendFrame(nil)[ledger.FrameHeaderBytes:])
			records, trees = append(records, record), append(trees, tree)
		}
		skippedCount, isBuffered := random.IntN(40), seed%2 == 0
		authenticate := func(records []ledger.Record) (*Authenticator, error) {
			actual := &Authenticator{Verifier: verifier, Tree: trees[skippedCount], MaxUnsignedBytes: map[bool]int{true: 1 << 20, false: 600}[isBuffered]}
			actual.Visit = func([]byte) error {
				require.True(t, !isBuffered || actual.Tree.GetSize() <= actual.SignedVersion)
				return nil
			}
			for index := range records[skippedCount:] {
				if err := actual.AddFrame(records[skippedCount+index].AppendFrame(nil)); err != nil {
					return actual, err
				}
				require.LessOrEqual(t, actual.unsignedBytes, actual.MaxUnsignedBytes)
			}
			return actual, nil
		}
		actual, err := authenticate(records)
		require.NoError(t, err, seed)
		require.EqualValues(t, signedVersion, actual.SignedVersion, seed)

		rewritten, index := slices.Clone(records), skippedCount+random.IntN(signedVersion-skippedCount)
		rewritten[index].Time++
		actual, err = authenticate(rewritten)
		require.ErrorIs(t, err, ErrNotAuthentic, seed)
		require.LessOrEqual(t, actual.SignedVersion, ledger.Version(index), seed)
	}
}
