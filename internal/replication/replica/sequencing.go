package replica

import (
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/internal/replication/sequencer"
	"hubbard.example/ledgerkv/ledger"
)

func (r *Replica) activateSequencer() {
	r.sequencer.Activate(sequencer.Base{
		Index: r.applied.Log.Index, LastVersion: r.applied.LastID.Version, Time: r.applied.Time, Digest: r.applied.Digest, SystemVersion: r.store.GetSystemVersion(),
		ClusterVersion: r.applied.ClusterVersion, Rules: r.store.GetRules(), Retention: r.applied.Expiry.Retention, IsFenced: r.options.IsFenced != nil && r.options.IsFenced(),
	})
	r.coordinator.activatedAt = r.now
	r.signatures = signatureCollector{proposedVersion: r.checkpoint.Version, signatures: map[ledger.Checkpoint]map[ledger.NodeID][]byte{}}
}

func (r *Replica) rollBack() {
	r.sequencer.RollBack(r.observed.Term)
	r.signatures, r.coordinator = signatureCollector{}, changeCoordinator{}
}

func (r *Replica) advanceSequencer() {
	if r.observed.Role != cluster.RoleLeader || r.isStoreUntrusted.Load() {
		return
	}
	if !r.sequencer.IsActive() {
		// The store must reflect the whole log: the entries inherited from
		// earlier leaders, and this leader's own from before a rollback.
		r.consensus.DrainReady()
		if r.applied.Log != r.consensus.GetLastPosition() {
			return
		}
		r.activateSequencer()
	}
	// Clients get their answers before the next batch is evaluated.
	r.sequencer.ReleaseCommittedBatches(r.observed.CommitIndex)
	r.sendReplies()
	if r.sequencer.HasAppliedUpgrade(r.applied.ClusterVersion) {
		r.rollBack()
		r.requestResubmission()
		return
	}
	r.sendCommitOffers()
	r.advanceCheckpoints()
	r.advanceMemberChanges()
	r.requestFlushIfDue()
	r.sequencer.SetStoreBehind(r.applier.pendingFlushes >= maxPendingFlushes || r.consensus.ShedsBulkWrites())
	recordTime, latestTime, isTimeReady := r.options.Clock.GetRecordTime()
	r.sequencer.SetLatestTime(latestTime)
	// Without a budget, requests stay in the sequencer's queue, which drops those that time out.
	budgetBytes := r.consensus.GetProposalBudget()
	if r.sequencer.SetLinkBudget(budgetBytes); budgetBytes == 0 {
		r.wakeBy(r.now.Add(congestionPollInterval))
	}
	dueAt, err := r.sequencer.Advance(r.now, recordTime, r.applied.Log.Index, isTimeReady && budgetBytes > 0 && !r.observed.Transferring)
	r.wakeBy(dueAt)
	r.sendReplies()
	if err != nil {
		r.options.Logger.Warn("rolling back after a dropped proposal", "error", err)
		r.rollBack()
		r.requestResubmission()
	}
}

// reportRequestProgress lets the detector find a leader for which requests wait in vain.
func (r *Replica) reportRequestProgress() {
	r.detector.SetHoldsWrites(r.forwarder.IsWaitingForLeader(r.now))
	progress := detector.RequestProgress{ReplyCount: r.replyCount, IsStoreBehind: r.applier.pendingFlushes >= maxPendingFlushes}
	progress.OldestPrefetch, progress.ReadCount = r.sequencer.GetOldestPrefetch()
	r.consensus.SetRequestProgress(progress)
}

func (r *Replica) requestResubmission() {
	r.forwarder.ResubmitAll()
	r.wakeBy(r.now)
	for _, member := range r.verifier.GetMembership().Nodes {
		if member.ID != r.nodeID {
			r.sendToEntryNode(member.ID, []byte{byte(cluster.ResubmitMessage)})
		}
	}
}

func (r *Replica) queueReply(origin ledger.NodeID, reply forward.Reply) {
	r.replyCount++
	replies, found := r.replies[origin]
	if !found {
		r.originIDs = append(r.originIDs, origin)
	}
	r.replies[origin] = append(replies, reply)
}

func (r *Replica) sendReplies() {
	for _, originID := range r.originIDs {
		replies := r.replies[originID]
		if len(replies) == 0 {
			continue
		}
		r.consensus.RecordWrites(originID, len(replies))
		if originID == r.nodeID {
			r.handleReplies(replies)
		} else {
			r.consensus.RecordAnswers(originID)
			r.sendToEntryNode(originID, forward.EncodeReplies(replies))
		}
		r.replies[originID] = replies[:0]
	}
}
