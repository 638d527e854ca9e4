package main

import (
	"sync"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/replication/sequencer"
)

// strategy serializes access to a state. Its methods are safe for concurrent
// use, except for stop.
type strategy interface {
	getFence() sequencer.Fence
	// submitBatch applies the entries for which fence is still current.
	submitBatch(fence sequencer.Fence, entries []entry)
	submitLookup(read lookup)
	// rollBack returns once no entry of an earlier fence can be applied.
	rollBack()
	// stop finishes the submitted work and releases the state to the caller.
	stop()
}

var strategies = []struct {
	name  string
	start func(*state) strategy
}{
	{"lock per entry", func(s *state) strategy { return &entryLock{batchLock{state: s}} }},
	{"lock per batch", func(s *state) strategy { return &batchLock{state: s} }},
	{"single owner", startSingleOwner},
}

// batchLock holds a mutex from the fence check to the end of the batch.
type batchLock struct {
	mutex sync.Mutex
	state *state
}

func (l *batchLock) getFence() sequencer.Fence {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state.fence
}

func (l *batchLock) tryApply(fence sequencer.Fence, entries []entry) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state.applyEntries(fence, entries)
}

func (l *batchLock) submitBatch(fence sequencer.Fence, entries []entry) {
	l.tryApply(fence, entries)
}

func (l *batchLock) submitLookup(read lookup) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.state.runLookup(read)
}

func (l *batchLock) rollBack() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.state.rollBack()
}

func (*batchLock) stop() {}

// entryLock takes the mutex and checks the fence for each entry, so a rollback
// can interrupt a batch.
type entryLock struct{ batchLock }

func (l *entryLock) submitBatch(fence sequencer.Fence, entries []entry) {
	for index := range entries {
		if !l.tryApply(fence, entries[index:index+1]) {
			return
		}
	}
}

// singleOwner gives the state to one goroutine. As in the product, producers and
// readers queue their work and continue, and a batch is never interrupted.
type singleOwner struct {
	state *state
	// publishedFence is a copy for the producers. Only state.fence decides.
	publishedFence atomic.Pointer[sequencer.Fence]
	batches        chan fencedBatch
	lookups        chan lookup
	rollbacks      chan chan struct{}
	owner          sync.WaitGroup
}

type fencedBatch struct {
	fence   sequencer.Fence
	entries []entry
}

func startSingleOwner(s *state) strategy {
	o := &singleOwner{
		state: s, batches: make(chan fencedBatch, stage.MaxPrefetchTasks),
		lookups: make(chan lookup, stage.MaxPrefetchTasks), rollbacks: make(chan chan struct{}, 1),
	}
	o.publishedFence.Store(new(s.fence))
	o.owner.Go(o.runLoop)
	return o
}

func (o *singleOwner) runLoop() {
	for {
		select {
		case done := <-o.rollbacks:
			o.runRollback(done)
		case read := <-o.lookups:
			o.state.runLookup(read)
		case batch, isOpen := <-o.batches:
			if !isOpen {
				o.runUrgentWork()
				return
			}
			o.state.applyEntries(batch.fence, batch.entries)
			o.runUrgentWork()
		}
	}
}

// runUrgentWork keeps a rollback or a lookup from waiting for a second batch.
func (o *singleOwner) runUrgentWork() {
	if len(o.rollbacks) > 0 {
		o.runRollback(<-o.rollbacks)
	}
	for range len(o.lookups) {
		o.state.runLookup(<-o.lookups)
	}
}

func (o *singleOwner) runRollback(done chan struct{}) {
	o.state.rollBack()
	o.publishedFence.Store(new(o.state.fence))
	close(done)
}

func (o *singleOwner) getFence() sequencer.Fence {
	return *o.publishedFence.Load()
}

func (o *singleOwner) submitBatch(fence sequencer.Fence, entries []entry) {
	o.batches <- fencedBatch{fence, entries}
}

func (o *singleOwner) submitLookup(read lookup) {
	o.lookups <- read
}

func (o *singleOwner) rollBack() {
	done := make(chan struct{})
	o.rollbacks <- done
	<-done
}

func (o *singleOwner) stop() {
	close(o.batches)
	o.owner.Wait()
}
