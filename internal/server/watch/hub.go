// Package watch delivers committed transactions to watchers of key prefixes, as
// server-sent events.
//
// Each watcher has a position in the ledger. Four readers read batches of
// records from the chunks, decode each batch once, and deliver it to every
// watcher whose position is inside it. The live reader follows the end of the
// ledger; the other three serve the watchers that are behind it.
//
// Invariants:
//   - A watcher's position advances only together with queueing every event up
//     to it, so its events have no gap or duplicate, whichever reader serves it.
//   - No reader waits for a watcher, and the replica never waits for a reader.
//     A watcher with a full queue keeps its position, and is served later.
//   - The live reader never waits for the budget. It leaves the watchers that exceed it to the other readers.
//   - Without watchers there is no goroutine and no buffer.
package watch

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// queueEntryBytes is a watcher's own memory for the shared events of one batch, with the spare capacity of its slices.
const queueEntryBytes = 64

// Source is the committed ledger of a node.
type Source interface {
	// ReadFrames returns the frames from version first that fit in maxBytes:
	// at least one, or the whole batch of one commit, unless first is past the end. The caller owns them.
	ReadFrames(first ledger.Version, maxBytes int) ([]byte, error)
	// GetFirstLocalVersion returns the first version that ReadFrames reads without the archive or a peer. It does not block.
	GetFirstLocalVersion() ledger.Version
	// WaitForVersion returns nil once the ledger holds version, and cluster.ErrTimeout at the deadline.
	WaitForVersion(version ledger.Version, deadline time.Time) error
	// ConfirmCurrent returns nil once the ledger holds all that the cluster had committed at the call.
	ConfirmCurrent(deadline time.Time) error
	// IsFenced reports whether a successor may lack the last record. It is set before the ledger holds that record, and does not block.
	IsFenced() bool
}

// Limits bounds the resources of a Hub.
type Limits struct {
	MaxWatchers int
	// A watcher receives no batch while its unsent events exceed QueueBytes, or those of all watchers TotalBytes.
	// Events that watchers share count once toward TotalBytes.
	QueueBytes, TotalBytes int
	// ReadBytes bounds the frames of a batch, and EncodedBytes its events; the records of one commit may exceed the former, and one record the latter.
	ReadBytes, EncodedBytes int
	// RecentVersions is the distance within which a watcher waits for one behind it, so that they share batches.
	RecentVersions ledger.Version
	// BatchInterval is the minimum time between live batches that are not full.
	BatchInterval    time.Duration
	ProgressInterval time.Duration
	// ConfirmTimeout outlasts an election. After it, the node counts as cut off.
	ConfirmTimeout time.Duration
	// Budget, unless nil, paces the bytes for watchers that are behind, and for those that are not exempt.
	Budget *pacing.Budget
}

// DefaultLimits are the limits of a node. docs/reference/history.md lists them.
var DefaultLimits = Limits{
	MaxWatchers: 10_000,
	QueueBytes:  256 << 10, TotalBytes: 128 << 20,
	ReadBytes: 256 << 10, EncodedBytes: 16 << 20,
	RecentVersions:   500_000,
	BatchInterval:    5 * time.Millisecond,
	ProgressInterval: 500 * time.Millisecond,
	ConfirmTimeout:   2 * time.Second,
}

// Hub holds the watchers of one node. It is safe for concurrent use.
type Hub struct {
	source Source
	limits Limits

	mutex sync.Mutex
	// readers is nil if watchers is empty.
	readers     *readerGroup
	watchers    []*Watcher
	unsentBytes int
}

// NewHub returns a hub without watchers.
func NewHub(source Source, limits Limits) *Hub {
	return &Hub{source: source, limits: limits}
}

// AddWatcher starts a watcher of the transactions after the committed ID after.
// lastVersion is a recent end of the ledger. The caller closes the watcher.
func (h *Hub) AddWatcher(filter Filter, after ledger.TransactionID, lastVersion ledger.Version) (*Watcher, error) {
	selected := newSelector(filter)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.watchers) >= h.limits.MaxWatchers {
		return nil, fmt.Errorf("%w: it has %d watchers", cluster.ErrOverloaded, len(h.watchers))
	}
	w := &Watcher{hub: h, selector: selected, position: after, index: len(h.watchers), signal: make(chan struct{}, 1)}
	// The start position precedes any transaction that a reader queues before the first TakeEvents.
	w.queue = [][]byte{encodeProgress(after)}
	w.ctx, w.cancel = context.WithCancelCause(context.Background())
	h.watchers = append(h.watchers, w)
	if h.readers == nil {
		h.readers = startReaders(h, lastVersion)
	}
	h.readers.firstLocalVersion = h.source.GetFirstLocalVersion()
	h.readers.wakeForWatcherLocked(w)
	return w, nil
}

// GetUsage returns the number of watchers and the bytes of their unsent events.
func (h *Hub) GetUsage() (watcherCount, unsentBytes int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.watchers), h.unsentBytes
}

// queueEventsLocked advances w through group, unless it has ended, is full or was advanced by another reader meanwhile.
// It returns the size of the events that it queued.
func (h *Hub) queueEventsLocked(w *Watcher, group *eventGroup) (sizeBytes int) {
	if w.ctx.Err() != nil || w.position.Version >= group.lastID.Version || !h.hasCapacityLocked(w) {
		return 0
	}
	events := group.getEventsAfter(w.position.Version)
	if len(events) > 0 {
		w.queue = append(w.queue, events)
		w.unsentBytes += len(events)
		if group.buffer.referenceCount++; group.buffer.referenceCount == 1 {
			h.unsentBytes += cap(group.buffer.memory)
		}
		w.buffers = append(w.buffers, group.buffer)
		h.unsentBytes += queueEntryBytes
		sendSignal(w.signal)
	}
	w.position = group.lastID
	return len(events)
}

// removeWatcherLocked ends w with cause, unless it has ended.
func (h *Hub) removeWatcherLocked(w *Watcher, cause error) {
	if w.ctx.Err() != nil {
		return
	}
	w.cancel(cause)
	for _, buffer := range w.buffers[:w.takenBufferCount] {
		buffer.isAbandoned = true
	}
	h.releaseBytesLocked(w, w.unsentBytes, len(w.buffers))
	w.queue, w.takenBytes, w.takenBufferCount = nil, 0, 0

	lastIndex := len(h.watchers) - 1
	moved := h.watchers[lastIndex]
	h.watchers[w.index], moved.index = moved, w.index
	h.watchers[lastIndex] = nil
	if h.watchers = h.watchers[:lastIndex]; lastIndex == 0 {
		h.readers.stop()
		h.readers, h.watchers = nil, nil
	}
}

// removeWatchersLocked ends the selected watchers with cause.
func (h *Hub) removeWatchersLocked(cause error, isSelected func(*Watcher) bool) {
	// A removal moves the last watcher, which this order has already visited.
	for _, w := range slices.Backward(h.watchers) {
		if isSelected(w) {
			h.removeWatcherLocked(w, cause)
		}
	}
}

// releaseBytesLocked accounts for sent or discarded events, and wakes the readers that this unblocks.
func (h *Hub) releaseBytesLocked(w *Watcher, sizeBytes, bufferCount int) {
	wasExhausted := h.isExhaustedLocked()
	w.unsentBytes -= sizeBytes
	for _, buffer := range w.buffers[:bufferCount] {
		if buffer.referenceCount--; buffer.referenceCount == 0 {
			h.unsentBytes -= cap(buffer.memory)
			buffer.recycleIfUnused()
		}
	}
	h.unsentBytes -= bufferCount * queueEntryBytes
	// An idle watcher keeps no array that a backlog has grown.
	if w.buffers = slices.Delete(w.buffers, 0, bufferCount); cap(w.buffers) > 2*len(w.buffers)+4 {
		w.buffers = append([]*eventBuffer(nil), w.buffers...)
	}
	if wasExhausted && !h.isExhaustedLocked() {
		h.readers.recent.wake()
		h.readers.old.wake()
		h.readers.remote.wake()
	}
	h.readers.wakeForWatcherLocked(w)
}

func (h *Hub) isExhaustedLocked() bool {
	return h.unsentBytes >= h.limits.TotalBytes
}

func (h *Hub) hasCapacityLocked(w *Watcher) bool {
	return w.unsentBytes < h.limits.QueueBytes && !h.isExhaustedLocked()
}
