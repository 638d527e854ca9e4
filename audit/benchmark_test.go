package audit

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

var benchmarkRecordCount = flag.Int("audit.records", 1_000_000, "number of records in the ledger of BenchmarkAudit")

// writeHandoffLedger writes handoff transactions with the default parameters. A checkpoint
// follows every 30,000 versions and covers the version of the one before.
func writeHandoffLedger(b *testing.B, recordCount int) (*testLedger, string) {
	const containerCount, valueBytes, checkpointInterval = 100_000, 128, 30_001
	l := newTestLedger(b, 1, ledger.DefaultChunkSizeBytes, ledger.DefaultSnapshotInterval)
	directory := filepath.Join(b.TempDir(), "ledger")
	store, err := chunkstore.Open(vfs.Default, directory, l.genesis)
	require.NoError(b, err)

	source := rand.NewChaCha8([32]byte{})
	containers := make([]ledger.Write, containerCount)
	values := make([]byte, 2*valueBytes)
	var frame []byte
	for version := ledger.Version(2); version <= ledger.Version(recordCount); version++ {
		record := ledger.Record{ID: ledger.TransactionID{Term: 2, Version: version}, Time: testStartTime + ledger.Timestamp(33*version)}
		switch {
		case l.genesis.IsSnapshotVersion(version):
			record.Kind, record.Payload = ledger.KindSnapshot, l.digest[:]
		case version%checkpointInterval == 0:
			signed := ledger.Checkpoint{Version: max(version-checkpointInterval, 1)}
			signed.Root, err = store.GetRootHash(signed.Version)
			require.NoError(b, err)
			record.Kind, record.Payload = ledger.KindCheckpoint, l.signCheckpoint(signed, 1, 2, 3)
		default:
			_, _ = source.Read(values)
			index := l.random.IntN(containerCount)
			container := containers[index]
			container.Key, container.Value = fmt.Appendf(nil, "container/%011d", index), values[:valueBytes]
			containers[index] = ledger.Write{PreviousVersion: version, Replaces: true, ReplacedHash: ledger.HashEntry(container.Key, version, container.Value)}
			record.Kind, record.ClientID, record.RequestNumber = ledger.KindTransaction, []byte("terminal-1234"), uint64(version)
			record.Writes = []ledger.Write{container, {Key: fmt.Appendf(nil, "event/%011d/%d", index, version), Value: values[valueBytes:]}}
			l.digest.ApplyRecord(&record)
		}
		frame = record.AppendFrame(frame[:0])
		if err := store.AppendFrames(frame); err != nil {
			b.Fatal(err)
		}
	}
	require.NoError(b, store.Close())
	return l, directory
}

func BenchmarkAudit(b *testing.B) {
	l, directory := writeHandoffLedger(b, *benchmarkRecordCount)
	entries, err := os.ReadDir(directory)
	require.NoError(b, err)
	var ledgerBytes int64
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(b, err)
		ledgerBytes += info.Size()
	}
	runOperation := func(name string, operation func() error) {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(ledgerBytes)
			for b.Loop() {
				require.NoError(b, operation())
			}
			b.ReportMetric(float64(b.N**benchmarkRecordCount)/b.Elapsed().Seconds(), "records/s")
		})
	}
	runOperation("verify", func() error {
		_, err := l.verifyDirectory(directory)
		return err
	})
	runOperation("compare", func() error {
		_, err := Compare(b.Context(), newSources(directory, directory, directory, directory, directory), 0)
		return err
	})
	runOperation("export", func() error {
		return Source{Directory: directory}.Export(b.Context(), ExportOptions{}, io.Discard)
	})
	runOperation("replay", func() error {
		_, err := Source{Directory: directory}.Replay(b.Context(), ReplayOptions{}, func(*Entry) error { return nil })
		return err
	})
}
