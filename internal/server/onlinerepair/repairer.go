// Package onlinerepair replaces damaged chunks and snapshot files while a replica serves, and supplies its files to peers that repair theirs.
package onlinerepair

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/cosign"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/health"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/peerset"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// Options configures New.
type Options struct {
	Config  *config.Config
	Logger  *slog.Logger
	Peers   *peerset.Set
	Health  *health.Tracker
	Current *instance.Instance
	Route   *SourceRoute
	// Archive is nil for a node without one.
	Archive catchup.ChunkSource
	// SourceLimiter paces the responses to peers, and ScrubLimiter the verifications that are not urgent.
	SourceLimiter, ScrubLimiter pacing.ByteLimiter
	NewCopyThrottle             func(context.Context) pacing.Throttle
	GetStoreOptions             func() store.Options
	IsReady                     func() bool
	// NewConfirmer and IsMismatchShared are those of package statereview.
	NewConfirmer     func(leaderID ledger.NodeID, onMissingWitness func(sourceID ledger.NodeID) error) *cosign.Confirmer
	IsMismatchShared func(context.Context) bool
}

// Repairer repairs the files of one open replica.
type Repairer struct {
	Options
	// source is nil until servePeers has started.
	source                      atomic.Pointer[catchup.Source]
	snapshotSignal, chunkSignal timing.Signal
}

// New starts no work.
func New(options Options) *Repairer {
	return &Repairer{Options: options, snapshotSignal: make(timing.Signal, 1), chunkSignal: make(timing.Signal, 1)}
}

// ListWorkers returns the tasks that run while the replica is open.
func (r *Repairer) ListWorkers() []func(context.Context) {
	return append(r.ListChunkWorkers(), r.servePeers, r.releaseLeases, r.requestRebuild, r.repairSnapshots)
}

// ListChunkWorkers returns those that repair chunks. A standby runs only these, without Options.Peers.
func (r *Repairer) ListChunkWorkers() []func(context.Context) {
	return []func(context.Context){r.reportReadDamage, r.repairChunks, r.ReportMissingChunks}
}

// ReportDamage starts the repair that err calls for, and reports whether there is one.
func (r *Repairer) ReportDamage(err error) bool {
	if damage, isChunkDamaged := errors.AsType[*chunkstore.DamageError](err); isChunkDamaged {
		r.reportChunkDamage(damage)
		return true
	}
	if !errors.Is(err, store.ErrDamaged) {
		return false
	}
	if storeErr := r.Current.Replica.GetStore().GetDamage(); storeErr != nil {
		r.Current.StopWithError(storeErr)
	} else if !r.Health.UpdateState(func(state *repair.State) { state.HasSnapshotDamage = true }).HasSnapshotDamage {
		r.Logger.Error("snapshot files are damaged", "error", err)
		r.Health.Metrics.DamageFound.WithLabelValues(health.KindSnapshot).Inc()
		r.snapshotSignal.Send()
	}
	return true
}
