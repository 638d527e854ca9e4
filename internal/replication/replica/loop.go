package replica

import (
	"errors"
	"time"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/ledger"
)

// RunRound runs events and then everything that they or the time make possible.
// now is monotonic; wallTime may jump. It returns when the
// next round is due if no event comes first. After an error, call Stop and Close.
func (r *Replica) RunRound(now time.Time, wallTime ledger.Timestamp, events []stage.Event) (wakeAt time.Time, err error) {
	defer consensus.RecoverStorageFailure(&err)
	r.now = now
	r.consensus.SetTime(now, wallTime, max(now.Sub(r.wakeAt), 0))
	r.updatePacing()
	r.preparer.StartRound(now, r.forwarder.GetRoundTrip(), r.forwarder.GetUnpreparedRoundTrip(now))

	for _, event := range events {
		if err := event(); err != nil {
			if errors.Is(err, consensus.ErrRemoved) {
				r.completeChanges(nil, r.removesThisNode)
			}
			return time.Time{}, err
		}
		r.handleStateChange()
	}
	for {
		r.reportRequestProgress()
		r.wakeAt = r.consensus.CheckTimers()
		r.advanceCommitOffers()
		r.handleStateChange()
		r.advanceClock()
		r.advanceRoute()
		r.advanceForwarder()
		r.advanceHeldChanges()
		r.advanceSequencer()
		r.advanceReads()
		r.advanceLedgerWrites()
		r.shrinkLogIfIdle()
		r.advanceLogHold()
		// DrainReady can step Raft and confirm reads, which the steps above must see.
		before := r.consensus.GetState()
		r.consensus.DrainReady()
		if r.consensus.GetState() == before && !r.reads.hasAnswerableRound(r.applied.Log.Index) {
			r.wakeBy(r.consensus.SendDueNotices())
			return r.wakeAt, nil
		}
	}
}

func (r *Replica) wakeBy(deadline time.Time) {
	if !deadline.IsZero() && deadline.Before(r.wakeAt) {
		r.wakeAt = deadline
	}
}

// handleStateChange rolls the sequencer back whenever the term changes or
// leadership begins or ends, in every role.
func (r *Replica) handleStateChange() {
	state, previous := r.consensus.GetState(), r.observed
	r.observed = state
	if state.Term != previous.Term || (state.Role == cluster.RoleLeader) != (previous.Role == cluster.RoleLeader) {
		r.rollBack()
	}
	if state.Term != previous.Term {
		r.reads.discardConfirmations()
	}
	if current := (leaderTerm{state.Term, state.LeaderID}); state.LeaderID != 0 && current != r.loggedLeader {
		r.options.Logger.Info("leader changed", "leader_id", state.LeaderID, "term", state.Term)
		if r.loggedLeader.leaderID == r.nodeID && state.LeaderID != r.nodeID {
			r.resetCongestedStreams()
		}
		r.loggedLeader = current
	}
}
