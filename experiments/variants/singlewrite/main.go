// Command singlewrite measures the file I/O of writing each record to the WAL
// and to a chunk, against writing it once. Five goroutines stand for five
// replicas on one disk. journal/decisions/15-prefetch-location-and-single-write.md
// discusses the results.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const (
	replicaCount = 5
	runCount     = 3
	blockBytes   = 4096
	// recordCount fills about 8 MiB per replica and run.
	recordCount = 20_000
)

// layout is one way to store a batch.
type layout struct {
	name string
	// isRecycled overwrites allocated blocks, which only a log that is later deleted can do.
	isRecycled  bool
	writesChunk bool
}

var layouts = []layout{
	{name: "recycled WAL, then chunk (the product)", isRecycled: true, writesChunk: true},
	{name: "recycled WAL alone (lower bound)", isRecycled: true},
	{name: "one growing file"},
}

func main() {
	parentDirectory := flag.String("data-dir", "", "existing `DIR` on the disk to measure (default: the temporary directory)")
	flag.Parse()
	if err := printMeasurements(*parentDirectory); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func newHandoffBatch(batchSize int) *transaction.Batch {
	batch := &transaction.Batch{BatchHeader: transaction.BatchHeader{Term: 2, FirstVersion: 1_000_000, RecordCount: batchSize}}
	value, clientID := make([]byte, 128), []byte("ABCDEFGH-1234")
	for index := range batchSize {
		record := ledger.Record{
			Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: batch.Term, Version: batch.FirstVersion + ledger.Version(index)},
			Time: ledger.Timestamp(time.Now().UnixMicro()), ClientID: clientID, RequestNumber: 1000,
			Writes: []ledger.Write{
				{Key: []byte("container/MSCU1234566"), Value: value, PreviousVersion: 500_000, Replaces: true},
				{Key: []byte("event/MSCU1234566/abcdef"), Value: value},
			},
		}
		batch.Frames = record.AppendFrame(batch.Frames)
		batch.Decisions = append(batch.Decisions, transaction.Decision{Client: clientID, Number: record.RequestNumber, Outcome: transaction.Outcome{ID: record.ID}})
	}
	return batch
}

func printMeasurements(parentDirectory string) error {
	fmt.Println("| batch | layout | bytes per record | CPU µs per record | sync p50 µs | sync p99 µs |\n|---|---|---|---|---|---|")
	for _, batchSize := range []int{15, 100, 500} {
		batch := newHandoffBatch(batchSize)
		group := batch.Encode()
		group = append(group, make([]byte, (blockBytes-len(group)%blockBytes)%blockBytes)...)
		results := make([][3][]float64, len(layouts))
		for range runCount {
			for index, candidate := range layouts {
				cpuTime, latencies, err := candidate.measureRun(parentDirectory, group, batch.Frames, recordCount/batchSize)
				if err != nil {
					return fmt.Errorf("measure %q with batch size %d: %w", candidate.name, batchSize, err)
				}
				for column, duration := range []time.Duration{cpuTime / (replicaCount * recordCount), latencies[len(latencies)/2], latencies[len(latencies)*99/100]} {
					results[index][column] = append(results[index][column], float64(duration)/float64(time.Microsecond))
				}
			}
		}
		for index, candidate := range layouts {
			batchBytes, columns := len(group), results[index]
			if candidate.writesChunk {
				batchBytes += len(batch.Frames)
			}
			fmt.Printf("| %d | %s | %d | %.2f-%.2f | %.0f-%.0f | %.0f-%.0f |\n", batchSize, candidate.name, batchBytes/batchSize,
				slices.Min(columns[0]), slices.Max(columns[0]), slices.Min(columns[1]), slices.Max(columns[1]), slices.Min(columns[2]), slices.Max(columns[2]))
		}
	}
	return nil
}

// measureRun returns the CPU time of the process and the sorted latencies of the log writes.
func (l layout) measureRun(parentDirectory string, group, frames []byte, batchCount int) (cpuTime time.Duration, latencies []time.Duration, err error) {
	directory, err := os.MkdirTemp(parentDirectory, "singlewrite-")
	if err != nil {
		return 0, nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	// Replica i has the log files[i] and the chunk files[replicaCount+i].
	files := make([]vfs.File, 2*replicaCount)
	for index := range files {
		if files[index], err = vfs.Default.Create(filepath.Join(directory, fmt.Sprint(index)), vfs.WriteCategoryUnspecified); err != nil {
			return 0, nil, err
		}
		defer func() { err = errors.Join(err, files[index].Close()) }()
		if l.isRecycled && index < replicaCount {
			if err := fillFile(files[index], group, batchCount); err != nil {
				return 0, nil, err
			}
		}
	}

	latencies = make([]time.Duration, replicaCount*batchCount)
	var before, after syscall.Rusage
	var replicas errgroup.Group
	err = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	for index := range replicaCount {
		replicas.Go(func() error {
			return l.writeBatches(files[index], files[replicaCount+index], group, frames, latencies[index*batchCount:][:batchCount])
		})
	}
	err = errors.Join(err, replicas.Wait(), syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	slices.Sort(latencies)
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()), latencies, err
}

func fillFile(file vfs.File, group []byte, batchCount int) error {
	for index := range batchCount {
		if _, err := file.WriteAt(group, int64(index*len(group))); err != nil {
			return err
		}
	}
	return file.Sync()
}

// writeBatches writes one batch per element of latencies, and syncs the chunk at the end.
func (l layout) writeBatches(logFile, chunkFile vfs.File, group, frames []byte, latencies []time.Duration) error {
	for index := range latencies {
		startTime := time.Now()
		_, err := logFile.WriteAt(group, int64(index*len(group)))
		err = errors.Join(err, logFile.SyncData())
		latencies[index] = time.Since(startTime)
		if err == nil && l.writesChunk {
			_, err = chunkFile.WriteAt(frames, int64(index*len(frames)))
		}
		if err != nil {
			return err
		}
	}
	return chunkFile.SyncData()
}
