// Package statereview compares a node's state with the voters', and decides from the result whether its store may serve.
package statereview

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/cosign"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/health"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/peerset"
	"hubbard.example/ledgerkv/internal/server/scrub"
	"hubbard.example/ledgerkv/internal/server/volume"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// exportHashBytesPerSecond is the default rate of a backup, whose copy the hash overlaps.
	exportHashBytesPerSecond = 64 << 20
	// rebuildHashBytesPerSecond is the highest rate of the copy, which the hash overlaps.
	rebuildHashBytesPerSecond = 384 << 20
	maxComparisonRetryDelay   = 10 * time.Minute
)

// Service is the node's part in package cosign. It outlives a replica.
type Service struct {
	Config *config.Config
	Logger *slog.Logger
	Disk   *volume.Disk
	Peers  *peerset.Set
	Health *health.Tracker
	Scrubs *scrub.Progress
	// RebuildBudget counts the bytes that this node reads for rebuilding peers.
	RebuildBudget *pacing.Budget

	// service is nil unless a replica is open and its hashes count as a vote.
	service atomic.Pointer[cosign.Service]
	// pendingFiles has every file that makes the store an unconfirmed copy. It is nil if an earlier process copied one.
	pendingFiles atomic.Pointer[cosign.PendingFiles]
}

// Reviewer is the Service of one open replica.
type Reviewer struct {
	*Service
	current *instance.Instance
	// HashService is nil if the store is damaged, unless the voters must judge that.
	HashService *cosign.Service
}

// NewReviewer starts no work.
func (s *Service) NewReviewer(current *instance.Instance) *Reviewer {
	return &Reviewer{Service: s, current: current}
}

// ListWorkers returns the tasks that run between StartStateHashes and its stop.
func (r *Reviewer) ListWorkers() []func(context.Context) {
	return []func(context.Context){r.compareStates, r.confirmCopiedStore, r.acceptCopyIfNobodyServes, r.leadIfNobodyCan}
}

// AddRoute answers the peers' requests for state hashes, and passes the rest to routes.
func (s *Service) AddRoute(routes http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch service, state := s.service.Load(), s.Health.GetState(); {
		case request.URL.Path != cosign.Path:
			routes.ServeHTTP(writer, request)
		case service != nil:
			service.ServeHTTP(writer, request)
		case state.UnconfirmedSourceID != nil:
			cosign.RefusalUnconfirmedCopy.WriteResponse(writer)
		case state.IsClosedForRepair:
			cosign.RefusalReplicaClosed.WriteResponse(writer)
		default:
			routes.ServeHTTP(writer, request)
		}
	})
}

// CollectStatement is cosign.Service.CollectStatement.
func (s *Service) CollectStatement(ctx context.Context, index cluster.LogIndex, holderID ledger.NodeID) ([]byte, error) {
	service := s.service.Load()
	if service == nil {
		return nil, fmt.Errorf("%w: its replica is closed or damaged", cluster.ErrUnavailable)
	}
	return service.CollectStatement(ctx, index, holderID)
}

// NewConfirmer calls onMissingWitness for each file that lacks a majority which a later answer could complete.
func (s *Service) NewConfirmer(leaderID ledger.NodeID, onMissingWitness func(sourceID ledger.NodeID) error) *cosign.Confirmer {
	if s.Health.GetState().UnconfirmedSourceID == nil {
		s.pendingFiles.Store(new(cosign.PendingFiles))
		s.Scrubs.StartCopy()
	}
	return &cosign.Confirmer{
		Pending:     s.pendingFiles.Load(),
		LeaderID:    leaderID,
		NodeID:      s.Config.NodeID,
		AskPeer:     cosign.NewAskFunc(s.Peers.GetFromConnectedPeer),
		GetVoterIDs: s.Peers.GetVoterIDs,
		OnUnconfirmed: func(sourceID ledger.NodeID, hasMissingWitness bool) error {
			if hasMissingWitness && sourceID != 0 {
				s.Scrubs.MarkCopyUnconfirmed()
			} else {
				s.Scrubs.MarkStateUnconfirmed()
			}
			if hasMissingWitness {
				return onMissingWitness(sourceID)
			}
			return nil
		},
	}
}

// StartStateHashes sets HashService. reportDamage receives the failures of its reads.
func (r *Reviewer) StartStateHashes(scrubLimiter pacing.ByteLimiter, reportDamage func(error) bool) (stop func()) {
	if r.Health.NeedsRebuild() && !r.Health.HasDigestMismatch() {
		return func() {}
	}
	limiters := map[cosign.Priority]pacing.ByteLimiter{
		cosign.PriorityScrub:   scrubLimiter,
		cosign.PriorityExport:  r.Disk.Governor.NewLimiter(exportHashBytesPerSecond, r.Disk.GetStorePassRate),
		cosign.PriorityRebuild: r.Disk.Governor.NewRebuildLimiter(r.RebuildBudget, rebuildHashBytesPerSecond, r.Disk.GetRebuildHashRate),
	}
	r.HashService = cosign.NewService(cosign.Options{
		Store:  r.current.Replica.GetStore(),
		Signer: r.Config.Signer,
		GetVerifier: func() (*ledger.Verifier, error) {
			return ledger.NewVerifier(r.Config.Genesis, r.current.GetStatus().Chain...)
		},
		AskPeer: cosign.NewAskFunc(r.Peers.GetFromConnectedPeer),
		NewThrottle: func(ctx context.Context, priority cosign.Priority) pacing.Throttle {
			return pacing.NewThrottle(ctx, limiters[priority], r.Health.Metrics.ScrubbedBytes.WithLabelValues(health.KindStateHash))
		},
		OnFailure: func(err error) {
			if errors.Is(err, cosign.ErrOutvoted) {
				r.current.StopWithError(err)
			} else {
				// Any failure but damage concerns only the node that asked.
				reportDamage(err)
			}
		},
		OnAgreement: func() {
			r.Scrubs.MarkStateCompared()
			r.Health.Metrics.ScrubPasses.WithLabelValues(health.KindStateHash).Inc()
		},
	})
	// The hash of an unconfirmed copy would repeat the vote of its source.
	if r.Health.GetState().UnconfirmedSourceID == nil {
		r.service.Store(r.HashService)
	}
	return func() {
		r.service.Store(nil)
		r.HashService.Close()
	}
}

// compareStates has the voters hash one state, unless a scrub or an export has done
// so recently. A long scrub under load ends after the others have dropped its flush point.
func (r *Reviewer) compareStates(ctx context.Context) {
	var retries timing.Backoff
	for r.Health.CheckStore() == nil && timing.SleepContext(ctx, scrub.StartDelay) {
		if !r.Scrubs.IsComparisonDue() {
			timing.SleepContext(ctx, time.Minute)
			continue
		}
		// Each voter's job compares its own result.
		_, err := r.HashService.CollectStatement(ctx, r.current.Replica.GetStore().GetDurableIndex(), r.Config.NodeID)
		if err != nil {
			r.Logger.Debug("the comparison of the state must be repeated", "error", err)
		}
		timing.SleepContext(ctx, scrub.StartDelay+retries.GetNextDelay(maxComparisonRetryDelay))
	}
}

// CompareScrubbedState implements scrub.Options.CompareState. Without a result, compareStates follows.
func (r *Reviewer) CompareScrubbedState(ctx context.Context, scrubbed store.HashedState) {
	_ = r.HashService.CompareState(ctx, cosign.Request{Index: scrubbed.Index, Priority: cosign.PriorityScrub}, scrubbed.Statement)
}
