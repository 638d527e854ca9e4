package replica

import (
	"math"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

// congestionPollInterval is how often a node checks a congested stream that it waits for.
const congestionPollInterval = 5 * time.Millisecond

func (r *Replica) resubmitHeldRequests() {
	r.forwarder.ResubmitAll()
	r.reads.restartRounds()
}

// getLinkBudget is GetBudgetBytes of the link to id, which may be this node.
func (r *Replica) getLinkBudget(id ledger.NodeID) int {
	if id == r.nodeID {
		return math.MaxInt
	}
	return r.detector.GetLinkEstimate(id).GetBudgetBytes()
}

// resetCongestedStreams runs when another node has succeeded this leader. The peers ignore the entries
// that are still queued, and this node's requests would wait behind them. Its acknowledgements use the control stream.
func (r *Replica) resetCongestedStreams() {
	for _, member := range r.verifier.GetMembership().Nodes {
		if r.getLinkBudget(member.ID) == 0 {
			r.options.ResetDataStream(member.ID)
		}
	}
}

// Submit takes ownership of submission, and completes it by its deadline.
func (r *Replica) Submit(submission *forward.Submission) {
	if r.stopped || r.consensus.GetState().Role == cluster.RoleRecovering || r.detector.IsStarved() {
		submission.Reject(transaction.Unavailable)
		return
	}
	submission.SetArrivalTime(r.now)
	r.prepareSubmission(submission)
}

// CancelSubmission ends submission as at its deadline. It may already be complete.
func (r *Replica) CancelSubmission(submission *forward.Submission) {
	r.forwarder.CancelSubmission(submission, r.now)
}

// reportStarvation calls OnStarved once per starvation. A leader first needs its CPU time for the election.
func (r *Replica) reportStarvation() {
	wasShedding := r.routing.isShedding
	r.routing.isShedding = r.detector.IsStarved() && r.observed.Role != cluster.RoleLeader
	if r.routing.isShedding && !wasShedding && r.options.OnStarved != nil {
		r.options.OnStarved()
	}
}

func (r *Replica) advanceForwarder() {
	r.reportStarvation()
	r.advanceWriteSamples()
	r.wakeBy(r.preparer.Advance())
	if r.routing.reachability == detector.Unreachable {
		r.forwarder.AbandonAll()
	}
	r.wakeBy(r.forwarder.CheckDeadlines(r.now))
	leaderID, abandoned := r.routing.route.LeaderID, r.forwarder.TakeAbandoned()
	if leaderID == 0 {
		return
	}
	switch {
	case len(abandoned) == 0:
	case leaderID == r.nodeID:
		r.sequencer.CancelSubmissions(r.nodeID, abandoned)
	default:
		r.sendToLeader(forward.EncodeCancellation(abandoned))
	}
	budgetBytes := math.MaxInt
	if leaderID != r.nodeID && r.forwarder.GetHeldCount() > 0 {
		link := r.detector.GetLinkEstimate(r.getNextHop(r.routing.route.RelayID, leaderID))
		if budgetBytes = link.GetBudgetBytes(); r.forwarder.UpdateBackoff(r.now, link) {
			budgetBytes = 0
		}
	}
	if state := &r.routing; r.now.Before(state.heldUntil) && r.forwarder.HasUnsentRequests() {
		if r.wakeBy(state.heldUntil); state.hasSentFirstRequest || !r.consensus.HasSyncedTerm() {
			return
		}
		state.hasSentFirstRequest, budgetBytes = true, min(budgetBytes, 1)
	}
	if budgetBytes == 0 {
		r.forwarder.DeferResends(r.now)
	}
	if budgetBytes != math.MaxInt && r.forwarder.HasUnsentRequests() {
		r.wakeBy(r.now.Add(congestionPollInterval))
	}
	r.forwarder.SendRequests(r.now, budgetBytes, func(requests []forward.Request) {
		if leaderID == r.nodeID {
			r.sequencer.Enqueue(r.nodeID, requests)
		} else {
			r.sendToLeader(forward.EncodeRequests(requests))
		}
	})
}
