package backup_test

import (
	"crypto/rand"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

func TestTrustFileHoldsEveryChainThatFitsARecord(t *testing.T) {
	genesis, _ := ledgerfixture.NewGenesis(t, 1000)
	handover := ledger.Handover{Record: make([]byte, 700), Checkpoint: strings.Repeat(rand.Text(), 32)}
	chain := slices.Repeat([]ledger.Handover{handover}, 2800)
	require.NoError(t, ledgercopy.CheckChainFits(genesis, chain))
	require.ErrorContains(t, ledgercopy.CheckChainFits(genesis, slices.Concat(chain, chain[:200])), "3000 membership changes")

	directory := filepath.Join(t.TempDir(), "cluster")
	hash := ledger.Hash{}.String()
	require.NoError(t, provision.WriteCluster(directory, provision.ClusterOptions{
		Name: "test", ChunkSizeBytes: genesis.ChunkSizeBytes, SnapshotInterval: genesis.SnapshotInterval, Insecure: true,
		Members: []config.Member{{ID: 1, PeerAddress: "db1:7500", ClientAddress: "db1:7400"}},
		Parent: &ledger.Parent{
			LedgerID: genesis.LedgerID, TransactionID: ledger.GenesisID, TreeRoot: hash, StateDigest: hash, FirstTerm: 2, Genesis: genesis, Chain: chain,
		},
	}))
	child, err := config.LoadGenesis(directory)
	require.NoError(t, err)
	record := child.GetRecord()
	_, _, err = ledger.CutFrame(record.AppendFrame(nil))
	require.NoError(t, err)
}
