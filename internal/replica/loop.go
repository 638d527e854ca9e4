package replica

import (
	"errors"
	"time"

	"hubbard.example/ledgerkv/internal/cluster"
	"hubbard.example/ledgerkv/internal/consensus"
	"hubbard.example/ledgerkv/internal/forward"
	"hubbard.example/ledgerkv/internal/stage"
	"hubbard.example/ledgerkv/internal/transaction"
	"hubbard.example/ledgerkv/internal/transport"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// LeaderlessTimeout is how long a node holds requests while it knows no
	// leader. It outlasts an election, and is short enough for a client of a
	// cut-off node to move on.
	LeaderlessTimeout = 750 * time.Millisecond
	// A round that starts this late means that the process was paused or starved.
	pauseThreshold = 5 * time.Millisecond
)

// RunRound runs events and then everything that they or the time make possible.
// now is monotonic; wallTime stamps records and may jump. It returns when the
// next round is due if no event comes first. After an error, call Stop and Close.
func (r *Replica) RunRound(now time.Time, wallTime ledger.Timestamp, events []stage.Event) (wakeAt time.Time, err error) {
	defer consensus.RecoverStorageFailure(&err)
	var pause time.Duration
	if now.Sub(r.wakeAt) > pauseThreshold {
		pause = now.Sub(r.now)
	}
	r.now, r.wallTime = now, wallTime
	r.consensus.SetTime(now, pause)

	for _, event := range events {
		if err := event(); err != nil {
			if errors.Is(err, consensus.ErrRemoved) {
				r.completeChanges(nil, r.removesThisNode)
			}
			return time.Time{}, err
		}
		r.followConsensus()
	}
	for {
		r.wakeAt = r.consensus.CheckTimers()
		r.followConsensus()
		r.advanceForwarder()
		r.advanceHeldChanges()
		r.advanceSequencer()
		r.advanceReads()
		r.advanceLedgerWrites()
		r.shrinkLogIfIdle()
		// Flush can step Raft and confirm reads, which the steps above must see.
		before := r.consensus.GetState()
		r.consensus.Flush()
		if r.consensus.GetState() == before && !r.reads.hasAnswerableRound(r.applied.Log.Index) {
			return r.wakeAt, nil
		}
	}
}

func (r *Replica) wakeBy(deadline time.Time) {
	if !deadline.IsZero() && deadline.Before(r.wakeAt) {
		r.wakeAt = deadline
	}
}

// followConsensus rolls the sequencer back whenever the term changes or
// leadership begins or ends, in every role.
func (r *Replica) followConsensus() {
	state, previous := r.consensus.GetState(), r.observed
	r.observed = state
	if state.Term != previous.Term || (state.Role == cluster.RoleLeader) != (previous.Role == cluster.RoleLeader) {
		r.rollBack()
	}
	if previous.LeaderID != 0 {
		r.leaderlessSince = r.now
	}
	if current := (leaderTerm{state.Term, state.LeaderID}); state.LeaderID != 0 && current != r.forwardedTo {
		r.options.Logger.Info("leader changed", "leader_id", state.LeaderID, "term", state.Term)
		r.forwardedTo = current
		r.resubmitHeldRequests()
	}
}

func (r *Replica) rollBack() {
	r.sequencer.RollBack(r.observed.Term)
	r.signatures, r.coordinator = signatureCollector{}, changeCoordinator{}
}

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

func (r *Replica) advanceForwarder() {
	if r.hasLostQuorum() {
		r.forwarder.AbandonAll()
	}
	r.wakeBy(r.forwarder.CheckDeadlines(r.now))
	leaderID := r.observed.LeaderID
	if leaderID == 0 {
		return
	}
	r.forwarder.SendRequests(r.now, func(requests []forward.Request) {
		if leaderID == r.nodeID {
			r.sequencer.Enqueue(r.nodeID, requests)
		} else {
			r.options.Network.Send(leaderID, transport.DataLane, forward.EncodeRequests(requests))
		}
	})
}

func (r *Replica) advanceSequencer() {
	if r.observed.Role != cluster.RoleLeader {
		return
	}
	if !r.sequencer.IsActive() {
		// The store must reflect the whole log: the entries inherited from
		// earlier leaders, and this leader's own from before a rollback.
		r.consensus.Flush()
		if r.applied.Log != r.consensus.GetLastPosition() {
			return
		}
		r.activateSequencer()
	}
	// Clients get their answers before the next batch is evaluated.
	r.sequencer.ReleaseCommittedBatches(r.observed.CommitIndex)
	r.sendReplies()
	r.advanceCheckpoints()
	r.advanceMemberChanges()
	r.requestFlushIfDue()
	dueAt, err := r.sequencer.Advance(r.now, r.wallTime, r.applied.Log.Index, !r.observed.Transferring)
	r.wakeBy(dueAt)
	r.sendReplies()
	if err != nil {
		r.options.Logger.Warn("rolling back after a dropped proposal", "error", err)
		r.rollBack()
		r.requestResubmission()
	}
}

func (r *Replica) requestResubmission() {
	r.forwarder.ResubmitAll()
	r.wakeBy(r.now)
	for _, member := range r.verifier.GetMembership().Nodes {
		if member.ID != r.nodeID {
			r.options.Network.Send(member.ID, transport.DataLane, []byte{byte(cluster.ResubmitMessage)})
		}
	}
}

func (r *Replica) queueReply(origin ledger.NodeID, reply forward.Reply) {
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
		if originID == r.nodeID {
			r.forwarder.HandleReplies(replies)
		} else {
			r.options.Network.Send(originID, transport.DataLane, forward.EncodeReplies(replies))
		}
		r.replies[originID] = replies[:0]
	}
}
