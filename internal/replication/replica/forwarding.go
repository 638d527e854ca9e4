package replica

import (
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

func (r *Replica) resubmitHeldRequests() {
	r.forwarder.ResubmitAll()
	r.reads.restartRounds()
}

func (r *Replica) hasLostQuorum() bool {
	return r.observed.LeaderID == 0 && r.now.Sub(r.leaderlessSince) >= LeaderlessTimeout
}

// Submit takes ownership of submission, and completes it by its deadline.
func (r *Replica) Submit(submission *forward.Submission) {
	if r.stopped || r.consensus.GetState().Role == cluster.RoleRecovering {
		submission.Reject(transaction.Unavailable)
		return
	}
	r.forwarder.AddSubmission(submission)
}

// CancelSubmission ends submission as at its deadline. It may already be complete.
func (r *Replica) CancelSubmission(submission *forward.Submission) {
	r.forwarder.CancelSubmission(submission, r.now)
}

func (r *Replica) advanceForwarder() {
	if r.hasLostQuorum() {
		r.forwarder.AbandonAll()
	} else if r.observed.LeaderID == 0 {
		r.wakeBy(r.leaderlessSince.Add(LeaderlessTimeout))
	}
	r.wakeBy(r.forwarder.CheckDeadlines(r.now))
	leaderID, abandoned := r.observed.LeaderID, r.forwarder.TakeAbandoned()
	if leaderID == 0 {
		return
	}
	switch {
	case len(abandoned) == 0:
	case leaderID == r.nodeID:
		r.sequencer.CancelSubmissions(r.nodeID, abandoned)
	case r.options.GetPeerBuild(leaderID).MaxClusterVersion >= ledger.ClusterVersion2:
		r.options.Network.Send(leaderID, cluster.DataStream, forward.EncodeCancellation(abandoned))
	}
	r.forwarder.SendRequests(r.now, func(requests []forward.Request) {
		if leaderID == r.nodeID {
			r.sequencer.Enqueue(r.nodeID, requests)
		} else {
			r.options.Network.Send(leaderID, cluster.DataStream, forward.EncodeRequests(requests))
		}
	})
}
