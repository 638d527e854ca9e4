// Command statehash measures the CPU time of the ways to authenticate a snapshot.
// journal/decisions/62-authenticating-snapshots.md has the results.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"syscall"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	snapshotInterval = 50_000
	containerCount   = 200_000
	terminalCount    = 4000
	valueBytes       = 128
	batchRecordCount = 500
	heapBytes        = 64 << 20
	// multisetHandoffCount handoffs are timed for each multiset hash.
	multisetHandoffCount = 400_000
)

var multisetHashes = []struct {
	name    string
	newHash func() multisetHash
}{
	{"LtHash, AES-CTR", func() multisetHash { return &latticeHash{expand: expandWithAES} }},
	{"LtHash, SHAKE128", func() multisetHash { return &latticeHash{expand: expandWithSHAKE} }},
	{"MuHash", newProductHash},
}

func main() {
	snapshotCount := flag.Int("snapshots", 40, "length of the ledger, in snapshot intervals of 50,000 records")
	flag.Parse()
	if err := runMeasurements(max(*snapshotCount, 1)); err != nil {
		log.Fatal(err)
	}
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func printCPUTime(name, unit string, count int, run func() error) error {
	start, startTime := getCPUTime(), time.Now()
	err := run()
	fmt.Printf("%-34s %7.3f µs per %-7s in %4.1f s\n", name, (getCPUTime()-start).Seconds()*1e6/float64(count), unit, time.Since(startTime).Seconds())
	return err
}

func runMeasurements(snapshotCount int) (err error) {
	// A node has a large heap. Without one, the collections that the ciphers cause would dominate.
	defer runtime.KeepAlive(make([]byte, heapBytes))
	for _, candidate := range multisetHashes {
		hash := candidate.newHash()
		_ = printCPUTime(candidate.name, "handoff", multisetHandoffCount, func() error {
			// A handoff replaces one entry and adds another. The store computes their hashes anyway.
			for index := range multisetHandoffCount {
				hash.removeElement(ledger.Hash{1, byte(index)})
				hash.addElement(ledger.Hash{2, byte(index)})
				hash.addElement(ledger.Hash{3, byte(index)})
			}
			return nil
		})
	}
	_ = printCPUTime("LtHash, AES-CTR expansion alone", "handoff", multisetHandoffCount, func() error {
		vector := make([]byte, latticeBytes)
		for index := range 3 * multisetHandoffCount {
			expandWithAES(ledger.Hash{byte(index)}, vector)
		}
		return nil
	})
	directory, err := os.MkdirTemp("", "statehash-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	return measureNewStore(directory, snapshotCount)
}

func measureNewStore(directory string, snapshotCount int) error {
	state, err := store.Open(store.Options{DataDirectory: directory, Genesis: &ledger.Genesis{FormatVersion: 1, SnapshotInterval: snapshotInterval}})
	if err != nil {
		return err
	}
	return errors.Join(measureStore(state, snapshotCount*snapshotInterval), state.Close())
}

func measureStore(state *store.Store, recordCount int) error {
	batches := generateBatches(ledger.Version(recordCount))
	if err := printCPUTime("replay into a store", "handoff", recordCount, func() error { return applyBatches(state, batches) }); err != nil {
		return err
	}
	index, keyCount := state.GetDurableIndex(), int(state.GetPosition().KeyCount)
	measureFiles := func(name string, compute func(*store.StateReader, pacing.Throttle) (ledger.StateStatement, error)) error {
		return printCPUTime(name, "key", keyCount, func() error {
			reader, err := state.OpenRetainedState(index)
			if err != nil {
				return err
			}
			_, err = compute(reader, nil)
			return errors.Join(err, reader.Close())
		})
	}
	hashedBytes := 0
	err := errors.Join(
		printCPUTime("hash of one delta", "handoff", snapshotInterval, func() error {
			_, err := state.HashRetainedDelta(index)
			return err
		}),
		printCPUTime("state hash of the database", "key", keyCount, func() error {
			return state.VerifyDigest(func(bytes int) error {
				hashedBytes += bytes
				return nil
			})
		}),
		measureFiles("state hash of a base and deltas", (*store.StateReader).ComputeStatement),
		measureFiles("the same in parallel", (*store.StateReader).ComputeStatementInParallel),
	)
	fmt.Printf("%d keys, %d MB of rows\n", keyCount, hashedBytes/1e6)
	return err
}

func applyBatches(state *store.Store, batches []*transaction.Batch) error {
	for _, batch := range batches {
		flush, err := state.ApplyEntry(cluster.LogPosition{Term: batch.Term, Index: state.GetPosition().Log.Index + 1}, batch)
		if err == nil && flush != nil {
			err = state.WriteFlush(flush, ledger.Hash{})
		}
		if err != nil {
			return err
		}
	}
	waitUntilIdle()
	return nil
}

// waitUntilIdle charges the remaining compactions to the replay, and not to the next measurement.
func waitUntilIdle() {
	const interval = 500 * time.Millisecond
	for previous := time.Duration(0); getCPUTime()-previous > interval/50; time.Sleep(interval) {
		previous = getCPUTime()
	}
}

// generateBatches returns handoffs of uniformly chosen containers, through lastVersion.
func generateBatches(lastVersion ledger.Version) (batches []*transaction.Batch) {
	source := rand.NewChaCha8([32]byte{})
	random, entryHashes := rand.New(source), map[int]ledger.Hash{}
	var digest ledger.StateDigest
	var batch *transaction.Batch
	for version := ledger.GenesisID.Version + 1; version <= lastVersion; version++ {
		record := ledger.Record{Kind: ledger.KindSnapshot, ID: ledger.TransactionID{Term: 2, Version: version}, Payload: digest[:]}
		if batch == nil || version%batchRecordCount == 1 {
			batch = &transaction.Batch{BatchHeader: transaction.BatchHeader{Term: record.ID.Term, FirstVersion: version}}
			batches = append(batches, batch)
		}
		if version%snapshotInterval != 0 {
			container, values := random.IntN(containerCount), make([]byte, 2*valueBytes)
			_, _ = source.Read(values) // It never fails.
			put := ledger.Write{Key: fmt.Appendf(nil, "container/%011d", container), Value: values[:valueBytes]}
			put.ReplacedHash, put.Replaces = entryHashes[container]
			entryHashes[container] = ledger.HashEntry(put.Key, version, put.Value)
			record.Kind, record.Writes = ledger.KindTransaction, []ledger.Write{put, {Key: fmt.Appendf(nil, "event/%011d/%d", container, version), Value: values[valueBytes:]}}
			digest.ApplyRecord(&record)
			batch.Decisions = append(batch.Decisions, transaction.Decision{
				Client: fmt.Appendf(nil, "gate-%d", version%terminalCount), Number: uint64(version), Outcome: transaction.Outcome{ID: record.ID},
			})
		}
		batch.Frames = record.AppendFrame(batch.Frames)
		batch.RecordCount++
	}
	return batches
}
