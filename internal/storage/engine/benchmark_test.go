package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/host"
)

// A key of a full-size store is in about 46 runs.
const benchmarkRowsPerRun = 100_000

var benchmarkRunCount = flag.Uint64("benchmark-runs", 46, "runs of the store of BenchmarkEngine")

// buildBenchmarkRow returns the row of a container, with 128 random bytes.
func buildBenchmarkRow(number uint64) Row {
	key := strconv.AppendUint([]byte("\x04container/"), 1<<56|number*0x9e3779b97f4a7c15>>8, 36)
	value, source := append(make([]byte, 0, 133), 1, 0x81, 0x82, 0x83, 4), rand.NewPCG(number, 0)
	for range 16 {
		value = binary.LittleEndian.AppendUint64(value, source.Uint64())
	}
	return Row{key, value}
}

// openBenchmarkEngine returns an engine that never compacts, and whose tables have fingerprints.
func openBenchmarkEngine(b *testing.B) *Engine {
	directory := b.TempDir()
	e, err := Open(Options{FS: vfs.Default, MemoryBytes: 1 << 30, Deterministic: true, Shape: Shape{RunsPerTier: 1 << 20, StepBytes: 1 << 40, BottomRatio: 1}}, filepath.Join(directory, "store"))
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, e.Close()) })
	e.balanceTails()
	for number := range uint64(10_000) {
		e.fingerprints.demand.RecordKey(buildBenchmarkRow(number).Key)
	}
	for run := range *benchmarkRunCount {
		rows, path := make([]Row, 0, benchmarkRowsPerRun), filepath.Join(directory, fmt.Sprint(run))
		for index := range uint64(benchmarkRowsPerRun) {
			rows = append(rows, buildBenchmarkRow(run*benchmarkRowsPerRun+index))
		}
		// In filters of equal sizes, the blocks of one key would compete for one set of the processor's cache.
		for index := range 37 * run {
			rows = append(rows, buildBenchmarkRow(1<<40+run<<20+index))
		}
		slices.SortFunc(rows, func(left, right Row) int { return bytes.Compare(left.Key, right.Key) })
		writer, err := e.CreateTable(vfs.Default, path, false)
		require.NoError(b, err)
		for _, row := range rows {
			err = errors.Join(err, writer.AddRow(row.Key, row.Value))
		}
		require.NoError(b, errors.Join(err, writer.Close(), e.Ingest(path)))
	}
	return e
}

// measureCPUTime reports the CPU time of the process, which unlike ns/op omits the waits for the disk.
func measureCPUTime(b *testing.B, unit string, run func() (count int)) {
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	startTime, count := getCPUTime(), 0
	for b.Loop() {
		count += run()
	}
	b.ReportMetric(float64(getCPUTime()-startTime)/float64(count), "cpu-ns/"+unit)
}

// seekInBatch looks up rows as the store does.
func seekInBatch(b *testing.B, view *View, batch *ReadBatch, rows []Row, hasPayloads bool) {
	positions := make([]Candidate, len(rows))
	for isWaiting := true; isWaiting; {
		for index, row := range rows {
			seekRow := func(candidate Candidate) bool {
				var payload []byte
				if hasPayloads {
					payload = row.Value[5:]
				}
				_, found, err := candidate.SeekRow(row.Key, payload, batch)
				if positions[index] = candidate; err != nil && !errors.Is(err, host.ErrNotCached) {
					b.Fatal(err)
				} else if found {
					rows[index].Key = nil
				}
				return found || err != nil
			}
			if row.Key != nil && (positions[index].table == nil || !seekRow(positions[index])) {
				for candidate := range view.FindCandidatesAfter(row.Key, positions[index]) {
					if seekRow(candidate) {
						break
					}
				}
			}
		}
		completed := make(chan struct{})
		if isWaiting = batch.Start(func() { close(completed) }); isWaiting {
			<-completed
		}
	}
	// Without direct reads, the lookups that remain block.
	for index, row := range rows {
		if row.Key != nil && positions[index].table != nil {
			_, _, err := positions[index].SeekRow(row.Key, nil, nil)
			require.NoError(b, err)
		}
	}
	batch.Reset()
}

// BenchmarkEngine writes 750 MB to the temporary directory. The uncached lookups come last, since they empty the page cache.
func BenchmarkEngine(b *testing.B) {
	const batchLength = 8
	rowCount := *benchmarkRunCount * benchmarkRowsPerRun
	e, random := openBenchmarkEngine(b), rand.New(rand.NewPCG(0, 0))
	view, batch := e.AcquireView(), &ReadBatch{}
	defer view.Release()
	runLookups := func(name string, firstNumber uint64, hasPayloads bool, prepare func()) {
		b.Run(name, func(b *testing.B) {
			rows := make([]Row, batchLength)
			measureCPUTime(b, "key", func() int {
				prepare()
				for index := range rows {
					rows[index] = buildBenchmarkRow(firstNumber + random.Uint64N(rowCount))
				}
				seekInBatch(b, view, batch, rows, hasPayloads)
				return batchLength
			})
		})
	}
	runLookups("absent", rowCount, false, func() {})
	runLookups("condition", 0, true, func() {})
	runLookups("cached", 0, false, func() {})
	b.Run("scan", func(b *testing.B) {
		measureCPUTime(b, "row", func() (count int) {
			rows := view.NewIterator(KeyRange{Start: buildBenchmarkRow(random.Uint64()).Key})
			for ; count < 1000 && rows.GetRow() != nil; count++ {
				rows.Advance()
			}
			require.NoError(b, rows.Close())
			return count
		})
	})
	b.Run("step", func(b *testing.B) {
		measureCPUTime(b, "row", func() int {
			merge := &step{engine: e, view: view, limitBytes: DefaultShape.StepBytes, outputNumber: e.allocateNumber()}
			require.NoError(b, merge.mergeRows())
			output := merge.output[0].table
			output.releaseReference()
			require.NoError(b, vfs.Default.Remove(output.path))
			return int(output.size.rowCount)
		})
	})
	evictTables := func() {
		for _, listed := range view.tables {
			host.EvictPages(listed.descriptor, 0, 0)
		}
	}
	for _, isCached := range []bool{true, false} {
		b.Run(fmt.Sprint("short-scan/cached=", isCached), func(b *testing.B) {
			measureCPUTime(b, "scan", func() int {
				if !isCached {
					evictTables()
				}
				require.NoError(b, view.NewScanIterator(KeyRange{Start: buildBenchmarkRow(random.Uint64()).Key}, false).Close())
				return 1
			})
		})
	}
	batchCount := 0
	runLookups("uncached", 0, false, func() {
		if batchCount++; batchCount%1000 == 1 {
			evictTables()
		}
	})
}
