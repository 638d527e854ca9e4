package cosign

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

var errMissingWitness = errors.New("the copy is unconfirmed, and a witness is missing")

// newConfirmer returns the Confirmer of node 5.
func (c *testCluster) newConfirmer() *Confirmer {
	return &Confirmer{NodeID: 5, GetVoterIDs: c.verifier.GetMembership().GetVoterIDs, AskPeer: NewAskFunc(c.sendRequest), OnUnconfirmed: func(_ ledger.NodeID, hasMissingWitness bool) error {
		if hasMissingWitness {
			return errMissingWitness
		}
		return ErrNoMajority
	}}
}

func TestStalledJobCountsAsAbsentUntilItResumes(t *testing.T) {
	runWithCluster(t, 0, func(t *testing.T, c *testCluster) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		stallContext, endStall := context.WithCancel(t.Context())
		defer endStall()
		// The job blocks outside its Throttle, as it does in a read.
		newThrottle := c.nodes[2].options.NewThrottle
		c.nodes[2].options.NewThrottle = func(ctx context.Context, priority Priority) pacing.Throttle {
			<-stallContext.Done()
			return newThrottle(ctx, priority)
		}
		c.nodes[4].isDown.Store(true)
		confirmer, base := c.newConfirmer(), c.getStatement(t, 1, Request{Index: 2, Priority: PriorityRebuild})
		require.ErrorIs(t, confirmer.ConfirmBase(ctx, base, 1, ctx.Err), errMissingWitness)
		_, err := c.nodes[1].CollectStatement(ctx, 2, 2)
		require.ErrorIs(t, err, ErrNoMajority)

		c.nodes[2].readDuration.Store(int64(3 * jobStallTimeout))
		endStall()
		time.Sleep(answerTimeout)
		require.NoError(t, confirmer.ConfirmBase(ctx, base, 1, ctx.Err), "a voter that its Throttle delays counts")
		require.EqualValues(t, 1, c.nodes[2].jobCount.Load())
	})
}

func TestJobThatReadsRowsIsNotStalled(t *testing.T) {
	runWithCluster(t, 0, func(t *testing.T, c *testCluster) {
		reader, err := c.nodes[1].options.Store.OpenRetainedState(2)
		require.NoError(t, err)
		defer func() { require.NoError(t, reader.Close()) }()
		running := &job{reader: reader, advancedAt: time.Now()}
		time.Sleep(time.Hour)
		_, err = reader.ComputeStatement(nil)
		require.NoError(t, err)
		require.Zero(t, running.measureStall())
		time.Sleep(time.Minute)
		require.Equal(t, time.Minute, running.measureStall())
	})
}

func TestSilentVoterIsNotAwaitedForEachFile(t *testing.T) {
	for _, hasMajority := range []bool{false, true} {
		runWithCluster(t, 0, func(t *testing.T, c *testCluster) {
			// The clock is simulated, so only timeouts advance it.
			ctx, cancel := context.WithTimeout(t.Context(), 10*pollTimeout)
			defer cancel()
			c.nodes[4].isDown.Store(!hasMajority)
			confirmer, delta := c.newConfirmer(), c.getStatement(t, 1, Request{Index: 2, IsDelta: true})
			confirmer.AskPeer = func(ctx context.Context, id ledger.NodeID, request Request) (Answer, error) {
				if id == 2 && request.IsDelta {
					<-ctx.Done()
				}
				return NewAskFunc(c.sendRequest)(ctx, id, request)
			}
			go confirmer.PrepareBase(ctx, 2, 1)
			for range 50 {
				if err := confirmer.ConfirmDelta(ctx, delta, 1); hasMajority {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, errMissingWitness)
				}
				timing.SleepContext(ctx, answerTimeout/5)
			}
		})
	}
}

func TestSilentVoterCountsOnceItAnswers(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, c *testCluster) {
		c.nodes[4].isDown.Store(true)
		c.nodes[2].isPaused.Store(true)
		confirmer, delta := c.newConfirmer(), c.getStatement(t, 1, Request{Index: 2, IsDelta: true})
		require.ErrorIs(t, confirmer.ConfirmDelta(t.Context(), delta, 1), errMissingWitness)
		c.nodes[2].isPaused.Store(false)
		time.Sleep(pollTimeout)
		require.ErrorIs(t, confirmer.ConfirmDelta(t.Context(), delta, 1), store.ErrDamaged)
	})
}
