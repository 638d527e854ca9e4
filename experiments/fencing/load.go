package main

import (
	"crypto/sha256"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

const (
	producerCount = 2
	readerCount   = 4
	// lookupEntryCount is the size of the smallest prefetch task in the product.
	lookupEntryCount = 8
	// Hashing storeReadBytes, outside any lock, stands for one read of the committed store.
	storeReadBytes   = 8 << 10
	rollbackInterval = 5 * time.Millisecond
)

// scenario is the load on one strategy.
type scenario struct {
	batchSize                int
	hasReaders, hasRollbacks bool
}

// runLoad applies the scenario in a closed loop until wait returns, and then
// stops fencing. It returns the duration of each rollback call.
func (c scenario) runLoad(fencing strategy, entries []entry, onLookup func(*state, ledger.Version), wait func()) (rollbackLatencies []time.Duration) {
	var isDone atomic.Bool
	var workers sync.WaitGroup
	startWorkers := func(workerCount, entryCount int, submit func([]entry)) {
		for workerIndex := range workerCount {
			workers.Go(func() {
				for offset := workerIndex * len(entries) / workerCount; !isDone.Load(); offset += entryCount {
					submit(entries[offset%(len(entries)-entryCount):][:entryCount])
				}
			})
		}
	}
	startWorkers(producerCount, c.batchSize, func(batch []entry) { fencing.submitBatch(fencing.getFence(), batch) })
	if c.hasReaders {
		block := make([]byte, storeReadBytes)
		startWorkers(readerCount, lookupEntryCount, func(keys []entry) {
			for range keys {
				sha256.Sum256(block)
			}
			fencing.submitLookup(lookup{entries: keys, onResult: onLookup})
		})
	}
	if c.hasRollbacks {
		workers.Go(func() {
			for !isDone.Load() {
				time.Sleep(rollbackInterval)
				startTime := time.Now()
				fencing.rollBack()
				rollbackLatencies = append(rollbackLatencies, time.Since(startTime))
			}
		})
	}
	wait()
	isDone.Store(true)
	workers.Wait()
	fencing.stop()
	return rollbackLatencies
}
