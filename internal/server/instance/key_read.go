package instance

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/reactor"
	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// After keyReadTimeout a request repeats its read through a gate, which reports a stalled disk.
	keyReadTimeout = 100 * time.Millisecond
	// maxKeyReadCount bounds the reads that a stalled disk retains after their requests have left.
	maxKeyReadCount = 128
)

// keyRead is a lookup for a client, which runs like those of writes: without a thread that waits for the disk.
// It can outlive its request, so it shares no memory with it.
type keyRead struct {
	instance *Instance
	lookups  [1]transaction.Lookup
	readAt   ledger.TransactionID
	// isDecided is set by the end of the lookup or by the timeout. Only the former sets isFinished, before it completes the wait.
	isDecided  atomic.Bool
	isFinished bool
	completion reactor.Completion
}

// TryReadKey returns what Store.GetEntry would at readAt, which is the store's position at some time during the call.
// It reports false if the caller needs QueryStore: for a large value, a slow disk, a file system without direct reads, or any error.
func (i *Instance) TryReadKey(ctx context.Context, key []byte) (_ transaction.Entry, readAt ledger.TransactionID, isRead bool) {
	if i.Runner == nil {
		return transaction.Entry{}, readAt, false
	}
	if i.keyReadCount.Add(1) > maxKeyReadCount {
		i.keyReadCount.Add(-1)
		return transaction.Entry{}, readAt, false
	}
	timeout := keyReadTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline))
	}
	read := &keyRead{instance: i, lookups: [1]transaction.Lookup{{Key: bytes.Clone(key)}}}
	read.completion.Start(reactor.GetTask(ctx))
	timer := time.AfterFunc(timeout, func() { read.endWait(false) })
	defer timer.Stop()
	// Even the start of a read can block, which must not keep the request beyond its deadline.
	i.Runner.ScheduleLookup(read.startLookup)
	read.completion.Wait()
	if lookup := &read.lookups[0]; read.isFinished && lookup.Err == nil && lookup.OmittedBytes == 0 {
		return lookup.Entry, read.readAt, true
	}
	return transaction.Entry{}, readAt, false
}

func (r *keyRead) startLookup() stage.Event {
	isComplete := true
	if err := r.instance.ReadStore(func(committed *store.Store) error {
		isComplete = committed.StartLookupsAt(r.lookups[:], &r.readAt, r.finishLookup)
		return nil
	}); err != nil {
		r.lookups[0].Err = err
	}
	if isComplete {
		r.finishLookup()
	}
	return nil
}

func (r *keyRead) finishLookup() {
	r.instance.keyReadCount.Add(-1)
	r.endWait(true)
}

func (r *keyRead) endWait(isFinished bool) {
	if !r.isDecided.Swap(true) {
		r.isFinished = isFinished
		r.completion.Complete()
	}
}
