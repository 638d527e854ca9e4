package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const (
	terminalCount    = 4000
	batchRecordCount = 100
	readerCount      = 4
)

// handoffShape describes a variant of the handoff workload.
type handoffShape struct {
	name           string
	containerCount uint64
	valueBytes     int
	isUniform      bool
}

var defaultShape = handoffShape{name: "zipf", containerCount: 1_000_000, valueBytes: 128}

// handoffLoad drives one store as a leader does. It omits the replaced hashes,
// so its digest does not match the stored keys.
type handoffLoad struct {
	handoffShape
	store   *Store
	source  *rand.ChaCha8
	zipf    *rand.Zipf
	count   uint64
	values  []byte
	records []ledger.Record

	clientCount uint64
	nextWrites  func() []ledger.Write

	buildDuration, applyDuration, flushDuration time.Duration
	// freezeDurations are those of the entries that end at a flush point.
	freezeDurations []time.Duration
	// readNanoseconds is indexed like a record's writes: container, event.
	readNanoseconds [2]atomic.Int64
}

func formatContainerKey(prefix string, rank uint64) []byte {
	return strconv.AppendUint(append(make([]byte, 0, 32), prefix...), 1<<56|rank*0x9e3779b97f4a7c15>>8, 36)
}

// buildWrites returns the next transaction. The first containerCount of them create the containers.
func (l *handoffLoad) buildWrites() []ledger.Write {
	values := l.values
	_, _ = l.source.Read(values)
	if l.count < l.containerCount {
		return []ledger.Write{{Key: formatContainerKey("container/", l.count), Value: values[:l.valueBytes]}}
	}
	rank := l.zipf.Uint64()
	if l.isUniform {
		rank = l.source.Uint64() % l.containerCount
	}
	return []ledger.Write{
		{Key: formatContainerKey("container/", rank), Value: values[:l.valueBytes], Replaces: true},
		{Key: strconv.AppendUint(append(formatContainerKey("event/", rank), '/'), l.source.Uint64()>>24, 36), Value: values[l.valueBytes:]},
	}
}

func (l *handoffLoad) buildBatch(position Position) *transaction.Batch {
	batch := &transaction.Batch{
		BatchHeader: transaction.BatchHeader{Term: 1, FirstVersion: position.LastID.Version + 1, Time: position.Time},
		Frames:      make([]byte, 0, batchRecordCount*(2*l.valueBytes+160)),
	}
	for l.records = l.records[:0]; batch.RecordCount < batchRecordCount; batch.RecordCount++ {
		record := ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 1, Version: batch.FirstVersion + ledger.Version(batch.RecordCount)}, Time: batch.Time}
		if l.store.options.Genesis.IsSnapshotVersion(record.ID.Version) {
			if batch.RecordCount == 0 {
				record.Kind, record.Payload = ledger.KindSnapshot, position.Digest[:]
				batch.Frames, batch.RecordCount = record.AppendFrame(nil), 1
			}
			break
		}
		record.Writes = l.nextWrites()
		batch.Frames, l.records = record.AppendFrame(batch.Frames), append(l.records, record)
		batch.Decisions = append(batch.Decisions, transaction.Decision{
			Client: formatClient(int(l.count % l.clientCount)), Number: l.count/l.clientCount + 1,
			Outcome: transaction.Outcome{Fingerprint: transaction.Fingerprint(l.source.Uint64()), ID: record.ID},
		})
		l.count++
	}
	return batch
}

// readKeys looks up each key of the last batch, as the leader's prefetch does.
func (l *handoffLoad) readKeys() error {
	var readers errgroup.Group
	for reader := range readerCount {
		readers.Go(func() error {
			for index := reader; index < len(l.records); index += readerCount {
				for writeIndex, write := range l.records[index].Writes {
					start := time.Now()
					entry, err := l.store.GetEntry(write.Key)
					l.readNanoseconds[writeIndex].Add(int64(time.Since(start)))
					if err != nil {
						return err
					}
					if entry.HasValue() != write.Replaces {
						return fmt.Errorf("key %q has_value=%t, expected %t", write.Key, entry.HasValue(), write.Replaces)
					}
				}
			}
			return nil
		})
	}
	return readers.Wait()
}

func (l *handoffLoad) applyBatch(b *testing.B, isLeader bool) {
	start, position := time.Now(), l.store.GetPosition()
	position.Log.Index++
	batch := l.buildBatch(position)
	l.buildDuration += time.Since(start)
	if isLeader {
		require.NoError(b, l.readKeys())
	}
	start = time.Now()
	flush, err := l.store.ApplyEntry(position.Log, batch)
	l.applyDuration += time.Since(start)
	if flush != nil {
		l.freezeDurations = append(l.freezeDurations, time.Since(start))
	}
	if err == nil && flush != nil {
		start = time.Now()
		err = writeTestFlush(l.store, flush)
		l.flushDuration += time.Since(start)
	}
	require.NoError(b, err)
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkHandoff needs gigabytes of writes to reach compaction: for 128-byte
// values, -benchtime 5000000x. A follower does no lookups.
func BenchmarkHandoff(b *testing.B) {
	for _, shape := range []handoffShape{
		defaultShape,
		{name: "uniform", containerCount: 1_000_000, valueBytes: 128, isUniform: true},
		{name: "1KiB", containerCount: 200_000, valueBytes: 1 << 10},
		{name: "64KiB", containerCount: 4000, valueBytes: 64 << 10},
	} {
		b.Run(shape.name+"/leader", func(b *testing.B) { runHandoffs(b, shape, true) })
		b.Run(shape.name+"/follower", func(b *testing.B) { runHandoffs(b, shape, false) })
	}
}

// newHandoffLoad returns a load whose containers exist.
func newHandoffLoad(b *testing.B, shape handoffShape) *handoffLoad {
	options := Options{DataDirectory: b.TempDir(), Genesis: &ledger.Genesis{SnapshotInterval: ledger.DefaultSnapshotInterval}}
	source := rand.NewChaCha8([32]byte{})
	load := &handoffLoad{
		handoffShape: shape, store: openTestStore(b, options), source: source, values: make([]byte, 2*shape.valueBytes),
		// The offset of 10 approximates the exclusion of containers in flight.
		zipf: rand.NewZipf(rand.New(source), 1.001, 10, shape.containerCount-1),
	}
	load.clientCount, load.nextWrites = terminalCount, load.buildWrites
	for load.count < shape.containerCount {
		load.applyBatch(b, false)
	}
	load.applyDuration, load.flushDuration, load.buildDuration = 0, 0, 0
	return load
}

func runHandoffs(b *testing.B, shape handoffShape, isLeader bool) {
	load := newHandoffLoad(b, shape)
	before, startCPUTime, expectedCount := load.store.GetMetrics(), getProcessCPUTime(b), load.count
	var maxSublevels int
	for b.Loop() {
		if expectedCount++; load.count < expectedCount {
			load.applyBatch(b, isLeader)
		}
		if expectedCount%1024 == 0 {
			maxSublevels = max(maxSublevels, load.store.GetMetrics().FirstTierRunCount)
		}
	}
	after, count := load.store.GetMetrics(), float64(b.N)
	b.ReportMetric(float64(getProcessCPUTime(b)-startCPUTime-load.buildDuration)/count, "cpu-ns/op")
	b.ReportMetric(float64(load.applyDuration)/count, "apply-ns/op")
	b.ReportMetric(float64(load.flushDuration)/count, "flush-ns/op")
	b.ReportMetric(float64(load.readNanoseconds[0].Load())/count, "present-ns/op")
	b.ReportMetric(float64(load.readNanoseconds[1].Load())/count, "absent-ns/op")
	b.ReportMetric(float64(after.FlushBytes-before.FlushBytes)/count, "delta-B/op")
	b.ReportMetric(float64(after.CompactionBytes-before.CompactionBytes)/count, "compaction-B/op")
	b.ReportMetric(float64(maxSublevels), "max-sublevels")
	reportMedian(b, load.freezeDurations, "median-freeze-us")
}

// BenchmarkScan scans after every so many handoffs. Its ns/op includes the handoffs.
func BenchmarkScan(b *testing.B) {
	for _, handoffCount := range []int{100, 20_000} {
		b.Run(fmt.Sprint("wide/every-", handoffCount), func(b *testing.B) { runScans(b, handoffCount, []byte("container/")) })
		b.Run(fmt.Sprint("narrow/every-", handoffCount), func(b *testing.B) { runScans(b, handoffCount, formatContainerKey("container/", 1)[:12]) })
	}
}

func runScans(b *testing.B, handoffCount int, prefix []byte) {
	load := newHandoffLoad(b, defaultShape)
	var durations []time.Duration
	for b.Loop() {
		for range handoffCount / batchRecordCount {
			load.applyBatch(b, false)
		}
		start := time.Now()
		page, err := load.store.ScanItems(transaction.ScanRange{Prefix: prefix, Limit: 100, MaxBytes: 1 << 20})
		durations = append(durations, time.Since(start))
		require.NoError(b, err)
		require.True(b, page.HasMore)
	}
	reportMedian(b, durations, "median-scan-us")
}

func reportMedian(b *testing.B, durations []time.Duration, unit string) {
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), unit)
}

func BenchmarkOpenDeterministic(b *testing.B) {
	for b.Loop() {
		store, err := Open(newTestOptions(vfs.NewMem()))
		require.NoError(b, err)
		require.NoError(b, store.Close())
	}
}
