package backup

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// BenchmarkWriteNewLedger measures the time per key from a loaded parent state to the output directory.
func BenchmarkWriteNewLedger(b *testing.B) {
	genesis, _ := newTestGenesis(b, 1, 1<<40)
	target := Target{OutputDirectory: filepath.Join(b.TempDir(), "cluster"), Cluster: config.ClusterOptions{
		Insecure: true, ChunkSizeBytes: ledger.DefaultChunkSizeBytes, SnapshotInterval: ledger.DefaultSnapshotInterval,
		Members: []config.Member{{ID: 1, PeerAddress: "db1:7500", ClientAddress: "db1:7400"}},
	}}
	_, err := target.createLedger(b.Context(), genesis, func(parent *parentState, directory string) (err error) {
		parent.store, err = store.Open(getStoreOptions(filepath.Join(directory, scratchName, "parent"), genesis))
		random, value := rand.NewChaCha8([32]byte{}), make([]byte, 128)
		for index := 0; index < b.N && err == nil; index++ {
			_, _ = random.Read(value)
			record := ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 2, Version: ledger.Version(2 + index)}, Time: 1}
			record.Writes = []ledger.Write{{Key: fmt.Appendf(nil, "container/%016d", index), Value: value}}
			err = parent.addFrame(record.AppendFrame(nil))
		}
		b.ResetTimer()
		return err
	})
	require.NoError(b, err)
}
