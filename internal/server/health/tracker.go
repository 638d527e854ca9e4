// Package health holds what a node knows about damage to its files, from one replica to the next, and the marker files that keep it
// across restarts. Package repair decides what follows from that state.
package health

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// Tracker is safe for concurrent use.
type Tracker struct {
	Metrics Metrics

	dataDirectory string
	logger        *slog.Logger
	// state is replaced as a whole by UpdateState. unconfirmedMutex orders the writes of the marker of an unconfirmed copy.
	state            atomic.Pointer[repair.State]
	unconfirmedMutex sync.Mutex

	chunkMutex sync.Mutex
	// damagedChunks holds the sealed chunks that wait for a copy, by first version.
	damagedChunks map[ledger.Version]*chunkstore.DamageError
}

// NewTracker starts with a trusted store. LoadMarkers must precede the opening of a replica.
func NewTracker(dataDirectory string, logger *slog.Logger) *Tracker {
	t := &Tracker{dataDirectory: dataDirectory, logger: logger, damagedChunks: map[ledger.Version]*chunkstore.DamageError{}}
	t.state.Store(&repair.State{})
	t.Metrics = newMetrics(t)
	return t
}

// GetState takes no lock.
func (t *Tracker) GetState() repair.State {
	return *t.state.Load()
}

// UpdateState returns the previous state. It may call update several times.
func (t *Tracker) UpdateState(update func(*repair.State)) repair.State {
	for {
		previous := t.state.Load()
		next := *previous
		if update(&next); t.state.CompareAndSwap(previous, &next) {
			return *previous
		}
	}
}

// CheckStore returns cluster.ErrUnavailable unless the store may evaluate and answer requests.
func (t *Tracker) CheckStore() error {
	state := t.GetState()
	if state.Damage != nil {
		return fmt.Errorf("%w: waiting for a peer to repair from: %s", cluster.ErrUnavailable, RedactQuotedText(state.Damage.Reason))
	}
	if state.UnconfirmedSourceID != nil {
		return fmt.Errorf("%w: it votes, and waits for a majority of the voters to confirm the state that it copied; start the missing nodes", cluster.ErrUnavailable)
	}
	return nil
}

// NeedsRebuild reports whether damage of the store is recorded.
func (t *Tracker) NeedsRebuild() bool {
	return t.GetState().Damage != nil
}

// HasDigestMismatch reports whether the only known damage may be in a committed record.
func (t *Tracker) HasDigestMismatch() bool {
	return t.GetState().HasDamage(repair.KindDigestMismatch)
}

// AddDamagedChunk reports whether the damage of that sealed chunk is new.
func (t *Tracker) AddDamagedChunk(damage *chunkstore.DamageError) bool {
	t.chunkMutex.Lock()
	defer t.chunkMutex.Unlock()
	if t.damagedChunks[damage.FirstVersion] != nil {
		return false
	}
	t.logger.Error("chunk is damaged", "error", damage)
	t.Metrics.DamageFound.WithLabelValues(KindChunk).Inc()
	t.damagedChunks[damage.FirstVersion] = damage
	return true
}

// RemoveDamagedChunk follows the repair of damage.
func (t *Tracker) RemoveDamagedChunk(damage *chunkstore.DamageError) {
	t.chunkMutex.Lock()
	defer t.chunkMutex.Unlock()
	delete(t.damagedChunks, damage.FirstVersion)
}

// ListDamagedChunks returns them in the order of their versions.
func (t *Tracker) ListDamagedChunks() (damaged []*chunkstore.DamageError) {
	t.chunkMutex.Lock()
	defer t.chunkMutex.Unlock()
	for _, first := range slices.Sorted(maps.Keys(t.damagedChunks)) {
		damaged = append(damaged, t.damagedChunks[first])
	}
	return damaged
}
