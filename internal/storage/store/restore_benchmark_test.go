package store

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/ledger"
)

// The snapshot has 4 million keys and about 640 MB.
func BenchmarkRestoreSnapshot(b *testing.B) {
	const deltaCount, rowsPerDelta, valueBytes = 160, 25_000, 128
	options := newTestOptions(vfs.Default)
	options.DataDirectory, options.Shape, options.Deterministic = b.TempDir(), engine.DefaultShape, false
	source, err := Open(options)
	require.NoError(b, err)
	random := rand.NewChaCha8([32]byte{})
	for range deltaCount {
		position, values := source.GetPosition(), make([]byte, rowsPerDelta*valueBytes)
		_, _ = random.Read(values)
		record := ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 2, Version: position.LastID.Version + 1}, Time: position.Time}
		for index := range rowsPerDelta {
			record.Writes = append(record.Writes, ledger.Write{Key: fmt.Appendf(nil, "event/%016x", random.Uint64()), Value: values[index*valueBytes:][:valueBytes]})
		}
		applyAndFlushRecord(b, source, &record)
	}
	reader, err := source.OpenRetainedState(source.GetDurableIndex())
	require.NoError(b, err)
	require.NoError(b, source.snapshots.WriteManifest(reader.point.buildManifest(options.Genesis.LedgerID)))
	require.NoError(b, reader.Close())
	require.NoError(b, source.Close())
	files := filepath.Join(options.DataDirectory, datadir.SnapshotsDirectoryName)
	for _, options.WorkerCount = range []int{1, 16} {
		b.Run(fmt.Sprint("workers=", options.WorkerCount), func(b *testing.B) {
			for b.Loop() {
				options.DataDirectory = b.TempDir()
				restored, err := RestoreSnapshot(options, files, reader.point.LastID.Version)
				require.NoError(b, err)
				require.NoError(b, restored.Close())
			}
			b.ReportMetric(float64(b.N*deltaCount*rowsPerDelta)/b.Elapsed().Seconds(), "keys/s")
		})
	}
}
