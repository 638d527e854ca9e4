package backup

import (
	"math/rand/v2"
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
