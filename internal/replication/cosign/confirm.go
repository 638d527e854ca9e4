package cosign

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// absenceTimeout is the wait, once per Confirmer, for voters that do not answer. A copy often
// begins right after a start, before this node is connected to them or their replicas are open.
const absenceTimeout = 5 * time.Second

// Confirmer compares the files that a node copies from one peer with the other voters' hashes.
//
// It accepts a file that a majority confirms, and also one that no voter
// contradicts: the cluster may have no majority until this node has caught up.
type Confirmer struct {
	NodeID      ledger.NodeID
	GetVoterIDs func() []ledger.NodeID
	AskPeer     AskFunc
	// OnUnconfirmed is called for each file that is accepted without a majority.
	OnUnconfirmed func()

	// absenceDeadline is nil until a file lacks a majority.
	absenceDeadline atomic.Pointer[time.Time]
}

// PrepareBase keeps the voters reading their state at index until ctx ends.
func (c *Confirmer) PrepareBase(ctx context.Context, index cluster.LogIndex) {
	for isRunning := true; isRunning; isRunning = timing.SleepContext(ctx, answerTimeout) {
		c.pollPeers(ctx, Request{Index: index, Priority: PriorityRebuild})
	}
}

// ConfirmBase fails with store.ErrDamaged if the voters contradict base. It calls
// onPending about once a second while they read, and returns that function's error.
func (c *Confirmer) ConfirmBase(ctx context.Context, base store.HashedState, onPending func() error) error {
	return c.confirmStatement(ctx, Request{Index: base.Index, Priority: PriorityRebuild}, base.Statement, onPending)
}

// ConfirmDelta fails with store.ErrDamaged if the voters contradict delta.
func (c *Confirmer) ConfirmDelta(ctx context.Context, delta store.HashedState) error {
	return c.confirmStatement(ctx, Request{Index: delta.Index, IsDelta: true}, delta.Statement, ctx.Err)
}

func (c *Confirmer) confirmStatement(ctx context.Context, request Request, statement ledger.StateStatement, onPending func() error) error {
	for {
		switch counted := c.pollPeers(ctx, request); {
		case ctx.Err() != nil:
			return ctx.Err()
		case counted.hasMajority(statement):
			return nil
		case counted.hasPendingVote():
			if err := onPending(); err != nil {
				return err
			}
		case len(counted.listOtherStatements(statement)) > 0:
			return fmt.Errorf("%w: the rows at log index %d have hash %.16s, which the voters contradict: %s", store.ErrDamaged, request.Index, statement.StateHash, counted)
		case counted.hasAbsentVoter() && c.isAbsenceRecent():
			timing.SleepContext(ctx, answerTimeout/10)
		default:
			c.OnUnconfirmed()
			return nil
		}
	}
}

func (c *Confirmer) isAbsenceRecent() bool {
	c.absenceDeadline.CompareAndSwap(nil, new(time.Now().Add(absenceTimeout)))
	return time.Now().Before(*c.absenceDeadline.Load())
}

func (c *Confirmer) pollPeers(ctx context.Context, request Request) tally {
	return pollVoters(ctx, c.GetVoterIDs(), func(ctx context.Context, id ledger.NodeID, request Request) (Answer, error) {
		if id == c.NodeID {
			return Answer{}, fmt.Errorf("%w: this node is the receiver", errNoHash)
		}
		return c.AskPeer(ctx, id, request)
	}, request, 0)
}
