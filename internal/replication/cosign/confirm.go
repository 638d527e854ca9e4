package cosign

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// absenceTimeout is the wait for voters that do not answer, once per outage and after each pending hash. A copy often
// begins right after a start, before this node is connected to them or their replicas are open.
const absenceTimeout = 5 * time.Second

// Confirmer compares the files that a node copies from one peer with the other voters' hashes.
//
// It accepts a file that a majority confirms, and leaves one that no voter contradicts
// to OnUnconfirmed: the cluster may have no majority until this node has caught up.
//
// The hash of the copy is its source's vote, and only as many other voters as complete a majority
// read their state at full speed. The rest are asked once one of those fails or disagrees.
type Confirmer struct {
	NodeID ledger.NodeID
	// LeaderID, if it is known, is the last voter to be asked.
	LeaderID    ledger.NodeID
	GetVoterIDs func() []ledger.NodeID
	AskPeer     AskFunc
	// OnUnconfirmed is called for each file that lacks a majority, and refuses it with an error.
	// hasMissingWitness is set if a voter that has not answered could still confirm or contradict it.
	OnUnconfirmed func(sourceID ledger.NodeID, hasMissingWitness bool) error
	// Pending, unless nil, receives each file of a peer that OnUnconfirmed accepts with hasMissingWitness.
	Pending *PendingFiles

	// absenceDeadline is nil until a file lacks a majority, and again once a file has one.
	absenceDeadline atomic.Pointer[time.Time]
	silentVoters    silentVoters
}

// PrepareBase keeps the voters reading their state at index until ctx ends.
func (c *Confirmer) PrepareBase(ctx context.Context, index cluster.LogIndex, sourceID ledger.NodeID) {
	poller := confirmationPoller{Confirmer: c, request: Request{Index: index, Priority: PriorityRebuild}, sourceID: sourceID}
	for isRunning := true; isRunning; isRunning = timing.SleepContext(ctx, answerTimeout) {
		poller.pollPeers(ctx)
	}
}

// ConfirmBase fails with store.ErrDamaged if the voters contradict base. It calls
// onPending about once a second while they read, and returns that function's error.
func (c *Confirmer) ConfirmBase(ctx context.Context, base store.HashedState, sourceID ledger.NodeID, onPending func() error) error {
	return c.confirmStatement(ctx, Request{Index: base.Index, Priority: PriorityRebuild}, base.Statement, sourceID, onPending)
}

// ConfirmMismatch is ConfirmBase for rows that differ from their state digest. It returns mismatch
// unless a majority has computed the same hash, so the copy is not the vote of its source.
func (c *Confirmer) ConfirmMismatch(ctx context.Context, mismatch *store.DigestMismatchError, onPending func() error) error {
	strict := c.newStrictConfirmer(func(ledger.NodeID, bool) error { return mismatch })
	return strict.ConfirmBase(ctx, mismatch.State, 0, onPending)
}

// ConfirmDeltaByMajority is ConfirmDelta, but fails with ErrNoMajority in place of a call of OnUnconfirmed.
func (c *Confirmer) ConfirmDeltaByMajority(ctx context.Context, delta store.HashedState, sourceID ledger.NodeID) error {
	return c.newStrictConfirmer(func(ledger.NodeID, bool) error { return ErrNoMajority }).ConfirmDelta(ctx, delta, sourceID)
}

func (c *Confirmer) newStrictConfirmer(refuseFile func(ledger.NodeID, bool) error) *Confirmer {
	return &Confirmer{NodeID: c.NodeID, LeaderID: c.LeaderID, GetVoterIDs: c.GetVoterIDs, AskPeer: c.AskPeer, OnUnconfirmed: refuseFile}
}

// ConfirmDelta fails with store.ErrDamaged if the voters contradict delta.
func (c *Confirmer) ConfirmDelta(ctx context.Context, delta store.HashedState, sourceID ledger.NodeID) error {
	return c.confirmStatement(ctx, Request{Index: delta.Index, IsDelta: true}, delta.Statement, sourceID, ctx.Err)
}

// HasOnlyUnconfirmedMajority reports whether this node, whose store is an unconfirmed copy, is
// one of a connected majority of such voters, and every other connected voter answers RefusalReplicaClosed or is out of service. It starts no hash.
func (c *Confirmer) HasOnlyUnconfirmedMajority(ctx context.Context, isConnected, isOutOfService func(ledger.NodeID) bool) bool {
	voterIDs := c.GetVoterIDs()
	peerIDs := slices.DeleteFunc(slices.Clone(voterIDs), func(id ledger.NodeID) bool { return id == c.NodeID || !isConnected(id) })
	if !slices.Contains(voterIDs, c.NodeID) || len(peerIDs)+1 < cluster.GetMajority(len(voterIDs)) {
		return false
	}
	copyCount := 1
	for id, received := range pollVoters(ctx, peerIDs, c.AskPeer, Request{Priority: PriorityNone}, pollTimeout).votes {
		switch {
		case errors.Is(received.err, errUnconfirmedCopy):
			copyCount++
		case !errors.Is(received.err, errReplicaClosed) && !isOutOfService(id):
			return false
		}
	}
	return copyCount >= cluster.GetMajority(len(voterIDs))
}

func (c *Confirmer) confirmStatement(ctx context.Context, request Request, statement ledger.StateStatement, sourceID ledger.NodeID, onPending func() error) error {
	poller := confirmationPoller{Confirmer: c, request: request, sourceID: sourceID, copied: &statement}
	// A voter that restarts resumes its hash. Without it, the receiver would have to compare another whole state.
	var pendingAt time.Time
	for {
		counted := poller.pollPeers(ctx)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case counted.hasMajority(statement):
			// A catch-up of many files can span several restarts of a voter.
			c.absenceDeadline.Store(nil)
			return nil
		case counted.hasPendingVote():
			pendingAt = time.Now()
			if err := onPending(); err != nil {
				return err
			}
		case len(counted.listOtherStatements(statement)) > 0:
			return fmt.Errorf("%w: the rows at log index %d have hash %.16s, which the voters contradict: %s", store.ErrDamaged, request.Index, statement.StateHash, counted)
		case counted.hasAbsentVoter() && (c.isAbsenceRecent() || time.Since(pendingAt) < absenceTimeout):
			timing.SleepContext(ctx, answerTimeout/10)
		default:
			err := c.OnUnconfirmed(sourceID, counted.hasMissingWitness())
			if err == nil && sourceID != 0 && counted.hasMissingWitness() {
				c.Pending.addFile(pendingFile{request, statement, sourceID})
			}
			return err
		}
	}
}

func (c *Confirmer) isAbsenceRecent() bool {
	c.absenceDeadline.CompareAndSwap(nil, new(time.Now().Add(absenceTimeout)))
	deadline := c.absenceDeadline.Load()
	return deadline == nil || time.Now().Before(*deadline)
}

// confirmationPoller polls the voters about one file.
type confirmationPoller struct {
	*Confirmer
	request  Request
	sourceID ledger.NodeID
	// copied is nil until the receiver has hashed its copy.
	copied *ledger.StateStatement
	// asksAllVoters is set once a preferred voter has failed or disagreed.
	asksAllVoters bool
}

// listPreferredVoters returns those that form a majority with the source.
func (p *confirmationPoller) listPreferredVoters(voterIDs []ledger.NodeID) (preferred []ledger.NodeID) {
	count := cluster.GetMajority(len(voterIDs))
	var leaderIDs []ledger.NodeID
	for _, id := range voterIDs {
		switch id {
		case p.NodeID:
		case p.sourceID:
			count--
		case p.LeaderID:
			leaderIDs = append(leaderIDs, id)
		default:
			preferred = append(preferred, id)
		}
	}
	preferred = append(preferred, leaderIDs...)
	return preferred[:min(count, len(preferred))]
}

func (p *confirmationPoller) pollPeers(ctx context.Context) tally {
	voterIDs := p.GetVoterIDs()
	preferredIDs := p.listPreferredVoters(voterIDs)
	askPeer := p.silentVoters.wrapAskFunc(ctx, p.AskPeer)
	counted := pollVoters(ctx, voterIDs, func(ctx context.Context, id ledger.NodeID, request Request) (Answer, error) {
		switch {
		case id == p.NodeID:
			return Answer{}, fmt.Errorf("%w: this node is the receiver", errNoWitness)
		case id == p.sourceID && p.copied != nil:
			return Answer{Statement: *p.copied}, nil
		case p.asksAllVoters && id != p.sourceID || slices.Contains(preferredIDs, id):
		case request.IsDelta:
			return Answer{}, fmt.Errorf("%w: it was not asked", errNoHash)
		default:
			// The job retains the base in case it is needed, and shares the rate of the node's scrub.
			request.Priority = PriorityScrub
		}
		return askPeer(ctx, id, request)
	}, p.request, 0)
	if p.asksAllVoters || p.copied != nil && counted.hasMajority(*p.copied) {
		return counted
	}
	if p.asksAllVoters = slices.ContainsFunc(preferredIDs, func(id ledger.NodeID) bool {
		statement, found := counted.getStatement(id)
		return counted.votes[id].err != nil || found && p.copied != nil && statement != *p.copied
	}); p.asksAllVoters {
		return p.pollPeers(ctx)
	}
	return counted
}
