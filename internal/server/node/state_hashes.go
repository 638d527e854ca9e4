package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/cosign"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// exportHashBytesPerSecond is the default rate of a backup, whose copy the hash overlaps.
	exportHashBytesPerSecond = 64 << 20
	// rebuildHashBytesPerSecond is about the rate at which a node copies and then verifies a base.
	rebuildHashBytesPerSecond = 200 << 20
	// comparisonInterval is the longest time without a comparison of the state with the voters'.
	comparisonInterval      = 24 * time.Hour
	maxComparisonRetryDelay = 10 * time.Minute
)

// stateHashes is the node's part in package cosign. It outlives a replica.
type stateHashes struct {
	// service is nil unless a replica is open and its hashes count as a vote.
	service atomic.Pointer[cosign.Service]
}

// collectStatement is cosign.Service.CollectStatement.
func (h *stateHashes) collectStatement(ctx context.Context, index cluster.LogIndex, holderID ledger.NodeID) ([]byte, error) {
	service := h.service.Load()
	if service == nil {
		return nil, fmt.Errorf("%w: its replica is closed or damaged", cluster.ErrUnavailable)
	}
	return service.CollectStatement(ctx, index, holderID)
}

// getFromConnectedPeer spares each poll of the voters the timeout of one that is down.
func (n *Node) getFromConnectedPeer(ctx context.Context, peerID ledger.NodeID, path string, header http.Header) (*http.Response, error) {
	if !n.transport.IsConnected(peerID) {
		return nil, errors.New("not connected")
	}
	return n.transport.Get(ctx, peerID, path, header)
}

func (n *Node) getVoterIDs() []ledger.NodeID {
	return (&ledger.Membership{Nodes: n.members.list()}).GetVoterIDs()
}

// newConfirmer calls onMissingWitness for each file that lacks a majority which a later answer could complete.
func (n *Node) newConfirmer(leaderID ledger.NodeID, onMissingWitness func(sourceID ledger.NodeID) error) *cosign.Confirmer {
	return &cosign.Confirmer{
		LeaderID:    leaderID,
		NodeID:      n.config.NodeID,
		AskPeer:     cosign.NewAskFunc(n.getFromConnectedPeer),
		GetVoterIDs: n.getVoterIDs,
		OnUnconfirmed: func(sourceID ledger.NodeID, hasMissingWitness bool) error {
			n.repairs.scrubs.setComparedAt(unconfirmedTime)
			if hasMissingWitness {
				return onMissingWitness(sourceID)
			}
			return nil
		},
	}
}

// startStateHashes leaves m.hashService nil if the store is damaged, unless the voters must judge that.
func (m *maintainer) startStateHashes() (stop func()) {
	if m.repairs.needsRebuild() && !m.repairs.hasDigestMismatch() {
		return func() {}
	}
	limiters := map[cosign.Priority]byteLimiter{
		cosign.PriorityScrub:   m.scrubLimiter,
		cosign.PriorityExport:  m.governor.NewLimiter(exportHashBytesPerSecond, m.getStorePassRate),
		cosign.PriorityRebuild: rebuildLimiter{m.Node, newLimiter(rebuildHashBytesPerSecond)},
	}
	m.hashService = cosign.NewService(cosign.Options{
		Store:  m.current.replica.GetStore(),
		Signer: m.config.Signer,
		GetVerifier: func() (*ledger.Verifier, error) {
			return ledger.NewVerifier(m.config.Genesis, m.current.getStatus().Chain...)
		},
		AskPeer: cosign.NewAskFunc(m.getFromConnectedPeer),
		NewThrottle: func(ctx context.Context, priority cosign.Priority) pacing.Throttle {
			return newThrottle(ctx, limiters[priority], m.repairs.metrics.scrubbedBytes.WithLabelValues(kindStateHash))
		},
		OnFailure: func(err error) {
			if errors.Is(err, cosign.ErrOutvoted) {
				m.current.stopWithError(err)
			} else {
				// Any failure but damage concerns only the node that asked.
				m.reportDamage(err)
			}
		},
		OnAgreement: func() {
			m.repairs.scrubs.setComparedAt(time.Now())
			m.repairs.metrics.scrubPasses.WithLabelValues(kindStateHash).Inc()
		},
	})
	// The hash of an unconfirmed copy would repeat the vote of its source.
	if m.repairs.getState().UnconfirmedSourceID == nil {
		m.repairs.hashes.service.Store(m.hashService)
	}
	return func() {
		m.repairs.hashes.service.Store(nil)
		m.hashService.Close()
	}
}

// compareStates has the voters hash one state, unless a scrub or an export has done
// so recently. A long scrub under load ends after the others have dropped its flush point.
func (m *maintainer) compareStates(ctx context.Context) {
	var retries backoff
	for m.repairs.checkStore() == nil && timing.SleepContext(ctx, scrubStartDelay) {
		if !m.repairs.scrubs.isComparisonDue() {
			timing.SleepContext(ctx, time.Minute)
			continue
		}
		// Each voter's job compares its own result.
		_, err := m.hashService.CollectStatement(ctx, m.current.replica.GetStore().GetDurableIndex(), m.config.NodeID)
		if err != nil {
			m.logger.Debug("the comparison of the state must be repeated", "error", err)
		}
		timing.SleepContext(ctx, scrubStartDelay+retries.getNextDelay(maxComparisonRetryDelay))
	}
}
