// Package ledgerread answers the reads that need the ledger: history, earlier states, proofs, times and watches.
package ledgerread

import (
	"context"
	"log/slog"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/peerset"
	"hubbard.example/ledgerkv/internal/server/security"
	"hubbard.example/ledgerkv/internal/server/successor"
	"hubbard.example/ledgerkv/internal/server/volume"
	"hubbard.example/ledgerkv/internal/server/watch"
	"hubbard.example/ledgerkv/ledger"
)

// Options configures NewService.
type Options struct {
	Config     *config.Config
	Logger     *slog.Logger
	Disk       *volume.Disk
	Peers      *peerset.Set
	Replicas   *instance.Holder
	Admission  *admission.Controller
	Security   security.Authority
	Succession *successor.Tracker
}

// Service implements service.LedgerBackend and watch.Source. It outlives a replica.
type Service struct {
	Options
	hub *watch.Hub
	// timeBarriers lets concurrent reads share one call of CommitTimeBarrier.
	timeBarriers singleflight.Group
	// These bound the reads for refusals.
	applyLag    applyLagMeter
	ledgerReads *semaphore.Weighted
}

// NewService takes the limits of the watches from options.Admission.
func NewService(options Options) *Service {
	s := &Service{Options: options, ledgerReads: semaphore.NewWeighted(maxLedgerReadWeight)}
	limits, shares := watch.DefaultLimits, s.Admission.GetLimits()
	limits.MaxWatchers, limits.TotalBytes = shares.WatcherCount, shares.WatchBytes
	limits.Budget = s.Admission.GetBudgets().Watches
	s.hub = watch.NewHub(s, limits)
	return s
}

// ConfirmClusterVersion implements service.LedgerBackend.
func (s *Service) ConfirmClusterVersion(ctx context.Context, minimum ledger.ClusterVersion) (ledger.ClusterVersion, error) {
	if version := s.Replicas.GetClusterVersion(); version >= minimum {
		return version, nil
	}
	current, err := s.Replicas.WaitUntilCurrent(ctx)
	if err == nil {
		err = current.WaitForStatus(ctx)
	}
	return s.Replicas.GetClusterVersion(), err
}
