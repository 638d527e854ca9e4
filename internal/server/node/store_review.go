package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/cosign"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// A node cannot judge two kinds of store alone: one whose rows differ from the state digest, and one that
// it has copied from a peer without a majority's confirmation. It votes, but neither evaluates nor answers
// a request until it has compared its state hash with the voters'.

const (
	// interimLeaderDelay is far longer than an election that another node can win.
	interimLeaderDelay = 2 * time.Second
	// witnessTimeout lets a voter that starts together with a majority of unconfirmed copies connect.
	witnessTimeout      = 5 * time.Second
	witnessPollInterval = time.Second
	// unreadyWitnessTimeout is the wait for a connected voter that does not become ready, as on a stalled disk.
	unreadyWitnessTimeout = 15 * time.Second
)

var errWitnessMissing = errors.New("a voter that could confirm the copied state has not answered")

// hasDigestMismatch reports whether the only known damage may be in a committed record.
func (s *repairState) hasDigestMismatch() bool {
	return s.getState().HasDamage(repair.KindDigestMismatch)
}

func (s *repairState) setUnconfirmedSource(sourceID *ledger.NodeID) {
	s.updateState(func(state *repair.State) { state.UnconfirmedSourceID = sourceID })
}

func (s *supervisor) loadUnconfirmedMarker() error {
	content, err := s.readMarker(datadir.UnconfirmedFileName)
	if content != nil {
		sourceID, _ := strconv.ParseUint(*content, 10, 64) // An unknown source is 0.
		s.repairs.setUnconfirmedSource(new(ledger.NodeID(sourceID)))
	}
	return err
}

// recordUnconfirmedCopy precedes the use of a file of sourceID that an absent voter could contradict.
func (n *Node) recordUnconfirmedCopy(sourceID ledger.NodeID) error {
	if sourceID == 0 {
		return nil // The file is this node's own.
	}
	n.repairs.unconfirmedMutex.Lock()
	defer n.repairs.unconfirmedMutex.Unlock()
	if earlierID := n.repairs.getState().UnconfirmedSourceID; earlierID != nil && (*earlierID == sourceID || *earlierID == 0) {
		return nil
	} else if earlierID != nil {
		sourceID = 0
	}
	n.logger.Warn("no majority of the voters can confirm the copied state now; this node votes, and serves once one has")
	if err := durable.ReplaceFile(vfs.Default, n.getDataPath(datadir.UnconfirmedFileName), fmt.Append(nil, uint64(sourceID))); err != nil {
		return err
	}
	n.repairs.setUnconfirmedSource(&sourceID)
	return nil
}

// markStoreVerified follows repair.ErrStoreConfirmed.
func (s *supervisor) markStoreVerified() error {
	if s.repairs.hasDigestMismatch() {
		return s.clearDamage()
	}
	if err := os.Remove(s.getDataPath(datadir.UnconfirmedFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.repairs.setUnconfirmedSource(nil)
	return nil
}

// isMismatchShared reports whether a majority has the rows that differ from the digest.
func (m *maintainer) isMismatchShared(ctx context.Context) bool {
	if m.hashService == nil || !m.canReachMajority(m.config.NodeID) {
		return false
	}
	throttle := newThrottle(ctx, newLimiter(rebuildHashBytesPerSecond), m.repairs.metrics.scrubbedBytes.WithLabelValues(kindStateHash))
	err := m.current.replica.GetStore().CompareTables(throttle, func(index cluster.LogIndex) (ledger.StateStatement, error) {
		request := cosign.Request{Index: index, Priority: cosign.PriorityRebuild}
		own, err := m.hashService.HashOwnState(ctx, request)
		if err != nil {
			return own, err
		}
		return own, m.hashService.CompareState(ctx, request, own)
	})
	m.logger.Debug("compared the rows that differ from the state digest", "error", err)
	return err == nil
}

// confirmCopiedStore stops the replica once the voters have confirmed or contradicted an unconfirmed copy.
func (m *maintainer) confirmCopiedStore(ctx context.Context) {
	sourceID := m.repairs.getState().UnconfirmedSourceID
	if sourceID == nil || m.repairs.needsRebuild() {
		return
	}
	var retries backoff
	for timing.SleepContext(ctx, max(retries.getNextDelay(maxRepairDelay), pollInterval)) {
		if !m.canReachMajority(*sourceID) {
			continue
		}
		request := cosign.Request{Index: m.current.replica.GetStore().GetDurableIndex(), Priority: cosign.PriorityRebuild}
		own, err := m.hashService.HashOwnState(ctx, request)
		if err == nil {
			confirmer := m.newConfirmer(0, func(ledger.NodeID) error { return errWitnessMissing })
			err = confirmer.ConfirmBase(ctx, store.HashedState{Index: request.Index, Statement: own}, *sourceID, ctx.Err)
		}
		if err == nil || errors.Is(err, store.ErrDamaged) {
			m.current.stopWithError(cmp.Or(err, repair.ErrStoreConfirmed))
			return
		}
		m.logger.Debug("the confirmation of the copied state must be repeated", "error", err)
	}
}

// acceptCopyIfNobodyServes accepts an unconfirmed copy if a majority is connected and no voter with another
// store is in service. No voter could otherwise evaluate a request, not even the removal of the absent voters.
// The comparison with the voters stays due, so it follows their return.
func (m *maintainer) acceptCopyIfNobodyServes(ctx context.Context) {
	if m.repairs.getState().UnconfirmedSourceID == nil || m.repairs.needsRebuild() {
		return
	}
	confirmer := m.newConfirmer(0, nil)
	unreadySince := map[ledger.NodeID]time.Time{}
	isOutOfService := func(id ledger.NodeID) bool {
		since, isUnready := unreadySince[id]
		return isUnready && time.Since(since) >= unreadyWitnessTimeout
	}
	for deadline := time.Now().Add(witnessTimeout); timing.SleepContext(ctx, witnessPollInterval); {
		for _, id := range m.getVoterIDs() {
			if id == m.config.NodeID || !m.transport.IsConnected(id) || m.fetchMemberReadiness(ctx, id, witnessTimeout) {
				delete(unreadySince, id)
			} else if unreadySince[id].IsZero() {
				unreadySince[id] = time.Now()
			}
		}
		if !confirmer.HasOnlyUnconfirmedMajority(ctx, m.transport.IsConnected, isOutOfService) {
			deadline = time.Now().Add(witnessTimeout)
		} else if time.Now().After(deadline) {
			m.logger.Warn("every connected voter holds an unconfirmed copy or is out of service; this node serves from its own, and compares it when more voters return")
			m.current.stopWithError(repair.ErrStoreConfirmed)
			return
		}
	}
}

// canReachMajority saves a pass that can have no result. This node's own hash is the vote of representedID.
func (m *maintainer) canReachMajority(representedID ledger.NodeID) bool {
	voterIDs := m.getVoterIDs()
	var voteCount, absentCount int
	for _, id := range voterIDs {
		switch {
		case id == representedID, id != m.config.NodeID && m.transport.IsConnected(id):
			voteCount++
		case id != m.config.NodeID:
			absentCount++
		}
	}
	return absentCount == 0 || voteCount >= cluster.GetMajority(len(voterIDs))
}

// leadIfNobodyCan keeps an unconfirmed or damaged store from blocking all elections. Its node may
// have the longest log of the only majority, whose other voters need that log to confirm or replace the store.
// As the leader it only replicates its log; see replica.DistrustStore.
func (m *maintainer) leadIfNobodyCan(ctx context.Context) {
	if m.repairs.checkStore() == nil {
		return
	}
	for leaderSeenAt := time.Now(); timing.SleepUntilTick(ctx, pollInterval); {
		if m.current.getStatus().LeaderID != 0 {
			leaderSeenAt = time.Now()
			m.current.postAction(m.current.replica.Resign)
		} else if time.Since(leaderSeenAt) >= interimLeaderDelay && (!m.repairs.needsRebuild() || m.hasUndamagedPeer(ctx)) {
			m.current.postAction(m.current.replica.CancelResignation)
		}
	}
}

// hasUndamagedPeer reports whether a peer could supply a rebuild once it has applied this node's log.
func (m *maintainer) hasUndamagedPeer(ctx context.Context) bool {
	return catchup.HasSource(ctx, m.listPeers(0), m.config.NodeID, 0)
}
