package statereview

import (
	"cmp"
	"context"
	"errors"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/cosign"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/server/health"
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
	// majorityPollInterval is short, because a returning voter soon deletes the files that confirm a copy.
	majorityPollInterval = 100 * time.Millisecond
	// unreadyWitnessTimeout is the wait for a connected voter that does not become ready, as on a stalled disk.
	unreadyWitnessTimeout = 15 * time.Second
)

var errWitnessMissing = errors.New("a voter that could confirm the copied state has not answered")

// IsMismatchShared reports whether a majority has the rows that differ from the digest.
func (r *Reviewer) IsMismatchShared(ctx context.Context) bool {
	if r.HashService == nil || !r.canReachMajority(r.Config.NodeID) {
		return false
	}
	throttle := pacing.NewThrottle(ctx, pacing.NewFixedLimiter(rebuildHashBytesPerSecond), r.Health.Metrics.ScrubbedBytes.WithLabelValues(health.KindStateHash))
	err := r.current.Replica.GetStore().CompareTables(throttle, func(index cluster.LogIndex) (ledger.StateStatement, error) {
		request := cosign.Request{Index: index, Priority: cosign.PriorityRebuild}
		own, err := r.HashService.HashOwnState(ctx, request)
		if err != nil {
			return own, err
		}
		return own, r.HashService.CompareState(ctx, request, own)
	})
	r.Logger.Debug("compared the rows that differ from the state digest", "error", err)
	return err == nil
}

// confirmCopiedStore stops the replica once the voters have confirmed or contradicted an unconfirmed copy.
func (r *Reviewer) confirmCopiedStore(ctx context.Context) {
	sourceID := r.Health.GetState().UnconfirmedSourceID
	if sourceID == nil || r.Health.NeedsRebuild() {
		return
	}
	var retries timing.Backoff
	for timing.SleepContext(ctx, max(retries.GetNextDelay(repair.MaxRetryDelay), repair.PollInterval)) {
		for !r.canReachMajority(*sourceID) {
			if !timing.SleepContext(ctx, majorityPollInterval) {
				return
			}
		}
		refuseFile := func(ledger.NodeID) error { return errWitnessMissing }
		err := r.NewConfirmer(0, refuseFile).ConfirmPendingFiles(ctx, r.pendingFiles.Load())
		if err == nil {
			r.Scrubs.MarkCopyConfirmed()
			r.current.StopWithError(repair.ErrStoreConfirmed)
			return
		}
		r.Logger.Debug("comparing the whole state in place of the copied files", "reason", err)
		request := cosign.Request{Index: r.current.Replica.GetStore().GetDurableIndex(), Priority: cosign.PriorityRebuild}
		own, err := r.HashService.HashOwnState(ctx, request)
		if err == nil {
			err = r.NewConfirmer(0, refuseFile).ConfirmBase(ctx, store.HashedState{Index: request.Index, Statement: own}, *sourceID, ctx.Err)
		}
		if err == nil || errors.Is(err, store.ErrDamaged) {
			r.current.StopWithError(cmp.Or(err, repair.ErrStoreConfirmed))
			return
		}
		r.Logger.Debug("the confirmation of the copied state must be repeated", "error", err)
	}
}

// acceptCopyIfNobodyServes accepts an unconfirmed copy if a majority is connected and no voter with another
// store is in service. No voter could otherwise evaluate a request, not even the removal of the absent voters.
// The comparison with the voters stays due, so it follows their return.
func (r *Reviewer) acceptCopyIfNobodyServes(ctx context.Context) {
	if r.Health.GetState().UnconfirmedSourceID == nil || r.Health.NeedsRebuild() {
		return
	}
	confirmer := r.NewConfirmer(0, nil)
	unreadySince := map[ledger.NodeID]time.Time{}
	isOutOfService := func(id ledger.NodeID) bool {
		since, isUnready := unreadySince[id]
		return isUnready && time.Since(since) >= unreadyWitnessTimeout
	}
	for deadline := time.Now().Add(witnessTimeout); timing.SleepContext(ctx, witnessPollInterval); {
		for _, id := range r.Peers.GetVoterIDs() {
			if id == r.Config.NodeID || !r.Peers.Transport.IsConnected(id) || r.Peers.FetchReadiness(ctx, id, witnessTimeout) {
				delete(unreadySince, id)
			} else if unreadySince[id].IsZero() {
				unreadySince[id] = time.Now()
			}
		}
		if !confirmer.HasOnlyUnconfirmedMajority(ctx, r.Peers.Transport.IsConnected, isOutOfService) {
			deadline = time.Now().Add(witnessTimeout)
		} else if time.Now().After(deadline) {
			r.Logger.Warn("every connected voter holds an unconfirmed copy or is out of service; this node serves from its own, and compares it when more voters return")
			r.current.StopWithError(repair.ErrStoreConfirmed)
			return
		}
	}
}

// canReachMajority saves a pass that can have no result. This node's own hash is the vote of representedID.
func (r *Reviewer) canReachMajority(representedID ledger.NodeID) bool {
	voterIDs := r.Peers.GetVoterIDs()
	var voteCount, absentCount int
	for _, id := range voterIDs {
		switch {
		case id == representedID, id != r.Config.NodeID && r.Peers.Transport.IsConnected(id):
			voteCount++
		case id != r.Config.NodeID:
			absentCount++
		}
	}
	return absentCount == 0 || voteCount >= cluster.GetMajority(len(voterIDs))
}

// leadIfNobodyCan keeps an unconfirmed or damaged store from blocking all elections. Its node may
// have the longest log of the only majority, whose other voters need that log to confirm or replace the store.
// As the leader it only replicates its log; see replica.DistrustStore.
func (r *Reviewer) leadIfNobodyCan(ctx context.Context) {
	if r.Health.CheckStore() == nil {
		return
	}
	for leaderSeenAt := time.Now(); timing.SleepUntilTick(ctx, repair.PollInterval); {
		if r.current.GetStatus().LeaderID != 0 {
			leaderSeenAt = time.Now()
			r.current.PostAction(r.current.Replica.Resign)
		} else if time.Since(leaderSeenAt) >= interimLeaderDelay && (!r.Health.NeedsRebuild() || r.Peers.HasUndamagedPeer(ctx)) {
			r.current.PostAction(r.current.Replica.CancelResignation)
		}
	}
}
