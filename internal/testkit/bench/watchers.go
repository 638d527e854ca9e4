package bench

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

var digestSeed = maphash.MakeSeed()

// eventDigest summarizes a sequence of events. It depends on their order.
type eventDigest struct {
	count int
	hash  uint64
}

func (d *eventDigest) addEvent(source client.Provenance, writes ...client.Write) {
	d.count++
	d.hash = mixBits(d.hash + maphash.Comparable(digestSeed, struct {
		id        client.TransactionID
		time      int64
		timeBound time.Duration
		principal string
		requestID client.RequestID
	}{source.TransactionID, source.Time.UnixMicro(), source.TimeBound, source.Principal, source.RequestID}))
	for _, write := range writes {
		d.hash = mixBits(d.hash + maphash.String(digestSeed, write.Key))
		if !write.Delete {
			d.hash = mixBits(d.hash + maphash.Bytes(digestSeed, write.Value))
		}
	}
}

func getProvenance(record *ledger.Record) client.Provenance {
	return client.Provenance{
		TransactionID: record.ID, Time: time.UnixMicro(int64(record.Time)), TimeBound: record.TimeBound, Principal: string(record.Principal),
		RequestID: client.RequestID{ClientID: string(record.ClientID), Number: record.RequestNumber},
	}
}

// WatcherOptions describes one watcher.
type WatcherOptions struct {
	Cluster client.Options
	Prefix  string
	// After is that of client.WatchOptions.
	After ledger.TransactionID
}

// Watchers follows a ledger with Go clients, and checks what they received against it.
type Watchers struct {
	watchers       []*watcher
	stop           context.CancelFunc
	running        sync.WaitGroup
	reconnectCount atomic.Int64
}

type watcher struct {
	WatcherOptions
	// position is the version of the last event, and hasEnded publishes err.
	position atomic.Uint64
	hasEnded atomic.Bool
	err      error
	received eventDigest
}

// StartWatchers starts the watchers, which the caller stops. onEvent, if not nil, is called concurrently for each transaction.
func StartWatchers(ctx context.Context, options []WatcherOptions, onEvent func(client.Event)) *Watchers {
	group := &Watchers{}
	ctx, group.stop = context.WithCancel(ctx)
	for _, next := range options {
		w := &watcher{WatcherOptions: next}
		group.watchers = append(group.watchers, w)
		group.running.Go(func() {
			w.err = w.receiveEvents(ctx, onEvent, func(error) { group.reconnectCount.Add(1) })
			w.hasEnded.Store(true)
		})
	}
	return group
}

func (w *watcher) receiveEvents(ctx context.Context, onEvent func(client.Event), onRetry func(error)) error {
	connection, err := client.New(w.Cluster)
	if err != nil {
		return err
	}
	defer connection.Close()
	for event, err := range connection.Watch(ctx, client.WatchOptions{Prefix: w.Prefix, After: w.After, IncludeProgress: true, OnRetry: onRetry}) {
		if err != nil {
			return err
		}
		if w.After.IsZero() {
			w.After = event.TransactionID // The first event is the start position.
		}
		if len(event.Writes) > 0 {
			w.received.addEvent(event.Provenance, event.Writes...)
			if onEvent != nil {
				onEvent(event)
			}
		}
		w.position.Store(uint64(event.TransactionID.Version))
	}
	return nil
}

// StopAfter waits until every watcher has reached version, or ctx ends, and stops them.
func (g *Watchers) StopAfter(ctx context.Context, version ledger.Version) error {
	defer g.running.Wait()
	defer g.stop()
	for index, w := range g.watchers {
		for ledger.Version(w.position.Load()) < version {
			if w.hasEnded.Load() {
				return fmt.Errorf("watcher %d of prefix %q ended: %w", index, w.Prefix, w.err)
			}
			if !timing.SleepContext(ctx, 10*time.Millisecond) {
				return fmt.Errorf("watcher %d of prefix %q is at version %d, expected %d: %w", index, w.Prefix, w.position.Load(), version, ctx.Err())
			}
		}
	}
	return nil
}

// GetCounts returns the transactions that the stopped watchers received, and their failed connections.
func (g *Watchers) GetCounts() (eventCount, reconnectCount int) {
	for _, w := range g.watchers {
		eventCount += w.received.count
	}
	return eventCount, int(g.reconnectCount.Load())
}

// CheckEvents checks that each stopped watcher received exactly the ledger's
// transactions under its prefix, in order, between its start and its last event.
func (g *Watchers) CheckEvents(readRecords RecordSource) error {
	indexesByPrefix, prefixLengths := map[string][]int{}, map[int]bool{}
	for index, w := range g.watchers {
		indexesByPrefix[w.Prefix], prefixLengths[len(w.Prefix)] = append(indexesByPrefix[w.Prefix], index), true
	}
	lengths := slices.Collect(maps.Keys(prefixLengths))
	expected, writesByPrefix := make([]eventDigest, len(g.watchers)), map[string][]client.Write{}
	var lastVersion ledger.Version
	err := readRecords(func(record *ledger.Record) error {
		lastVersion = record.ID.Version
		clear(writesByPrefix)
		for _, write := range record.Writes {
			key := string(write.Key)
			for _, length := range lengths {
				if length <= len(key) && indexesByPrefix[key[:length]] != nil && !transaction.IsSystemKey(key) {
					writesByPrefix[key[:length]] = append(writesByPrefix[key[:length]], client.Write{Key: key, Value: write.Value, Delete: write.Delete})
				}
			}
		}
		for prefix, writes := range writesByPrefix {
			for _, index := range indexesByPrefix[prefix] {
				if w := g.watchers[index]; w.After.Version < lastVersion && uint64(lastVersion) <= w.position.Load() {
					expected[index].addEvent(getProvenance(record), writes...)
				}
			}
		}
		return nil
	})
	for index, w := range g.watchers {
		switch {
		case err != nil:
			return err
		case errors.Is(w.err, client.ErrInvalidResponse), errors.Is(w.err, client.ErrTransactionInvalid):
			return newCheckError("watcher %d of prefix %q: %v", index, w.Prefix, w.err)
		case w.position.Load() > uint64(lastVersion):
			return newCheckError("watcher %d of prefix %q reached version %d, but the ledger ends at %d", index, w.Prefix, w.position.Load(), lastVersion)
		case w.received != expected[index]:
			return newCheckError("watcher %d of prefix %q received %d transactions after %s through version %d, which differ from the ledger's %d",
				index, w.Prefix, w.received.count, w.After, w.position.Load(), expected[index].count)
		}
	}
	return err
}
