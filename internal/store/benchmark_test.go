package store

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const (
	containerCount = 1_000_000
	terminalCount  = 4000
)

// handoffLoad writes batches of the handoff workload. It omits the replaced
// hashes, so its digest does not match the stored keys.
type handoffLoad struct {
	store         *Store
	source        *rand.ChaCha8
	zipf          *rand.Zipf
	count         uint64
	applyDuration time.Duration
	flushDuration time.Duration
	buildDuration time.Duration
}

func formatContainerKey(prefix string, rank uint64) []byte {
	return fmt.Appendf(make([]byte, 0, 40), "%s/%011d", prefix, rank*2654435761%100_000_000_000)
}

// applyBatch applies 30 transactions. The first containerCount of them create the containers.
func (l *handoffLoad) applyBatch(b *testing.B) {
	start, position := time.Now(), l.store.GetPosition()
	position.Log.Index++
	batch := transaction.Batch{
		BatchHeader: transaction.BatchHeader{Term: 1, FirstVersion: position.LastID.Version + 1, Time: position.Time},
		Frames:      make([]byte, 0, 12<<10),
	}
	var values [256]byte
	for ; batch.RecordCount < 30; batch.RecordCount++ {
		record := ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 1, Version: batch.FirstVersion + ledger.Version(batch.RecordCount)}, Time: batch.Time}
		if l.store.options.Genesis.IsSnapshotVersion(record.ID.Version) {
			if batch.RecordCount == 0 {
				record.Kind, record.Payload = ledger.KindSnapshot, position.Digest[:]
				batch.Frames, batch.RecordCount = record.AppendFrame(nil), 1
			}
			break
		}
		_, _ = l.source.Read(values[:])
		record.Writes = []ledger.Write{{Key: formatContainerKey("container", l.count), Value: values[:128]}}
		if l.count >= containerCount {
			rank := l.zipf.Uint64()
			record.Writes[0].Key = formatContainerKey("container", rank)
			record.Writes = append(record.Writes, ledger.Write{Key: fmt.Appendf(formatContainerKey("event", rank), "/%d", l.count), Value: values[128:]})
		}
		batch.Frames = record.AppendFrame(batch.Frames)
		batch.Decisions = append(batch.Decisions, transaction.Decision{
			Client: formatClient(int(l.count % terminalCount)), Number: l.count/terminalCount + 1,
			Outcome: transaction.Outcome{Fingerprint: transaction.Fingerprint(l.source.Uint64()), ID: record.ID},
		})
		l.count++
	}
	built := time.Now()
	flush, err := l.store.ApplyEntry(position.Log, &batch)
	applied := time.Now()
	if err == nil && flush != nil {
		err = writeTestFlush(l.store, flush)
	}
	require.NoError(b, err)
	l.buildDuration += built.Sub(start)
	l.applyDuration += applied.Sub(built)
	l.flushDuration += time.Since(applied)
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkHandoff needs millions of iterations to reach compaction: -benchtime 4000000x.
func BenchmarkHandoff(b *testing.B) {
	options := Options{DataDirectory: b.TempDir(), Genesis: &ledger.Genesis{SnapshotInterval: ledger.DefaultSnapshotInterval}}
	source := rand.NewChaCha8([32]byte{})
	load := handoffLoad{store: openTestStore(b, options), source: source, zipf: rand.NewZipf(rand.New(source), 1.001, 1, containerCount-1)}
	for load.count < containerCount {
		load.applyBatch(b)
	}
	load.applyDuration, load.flushDuration, load.buildDuration = 0, 0, 0
	before, startCPUTime, expectedCount := load.store.GetMetrics(), getProcessCPUTime(b), load.count
	for b.Loop() {
		if expectedCount++; load.count < expectedCount {
			load.applyBatch(b)
		}
	}
	after, count := load.store.GetMetrics(), float64(b.N)
	b.ReportMetric(float64(getProcessCPUTime(b)-startCPUTime-load.buildDuration)/count, "cpu-ns/op")
	b.ReportMetric(float64(load.applyDuration)/count, "apply-ns/op")
	b.ReportMetric(float64(load.flushDuration)/count, "flush-ns/op")
	b.ReportMetric(float64(after.FlushBytes-before.FlushBytes)/count, "delta-B/op")
	b.ReportMetric(float64(after.CompactionBytes-before.CompactionBytes)/count, "compaction-B/op")
	b.ReportMetric(float64(after.L0Sublevels), "sublevels")

	const lookupCount = 200_000
	for _, prefix := range []string{"container", "event"} {
		start := time.Now()
		for range lookupCount {
			_, err := load.store.GetEntry(formatContainerKey(prefix, load.zipf.Uint64()))
			require.NoError(b, err)
		}
		b.ReportMetric(float64(time.Since(start))/lookupCount, prefix+"-ns/get")
	}
	require.NoError(b, load.store.Close())
	start := time.Now()
	openTestStore(b, options)
	b.ReportMetric(float64(time.Since(start).Milliseconds()), "open-ms")
}

func BenchmarkOpenDeterministic(b *testing.B) {
	for b.Loop() {
		store, err := Open(newTestOptions(vfs.NewMem()))
		require.NoError(b, err)
		require.NoError(b, store.Close())
	}
}
