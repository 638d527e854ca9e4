package cosign

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/codec/codectest"
	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// Each log index from 2 through lastIndex is a flush point.
const lastIndex = 2 + maxRunningJobs

// smallSteps makes a test's store count as large: its hash keeps links, and calls its Throttle for each row.
var smallSteps = engine.Shape{RunsPerTier: 32, StepBytes: 512, BottomRatio: 1}

type testNode struct {
	*Service
	isDown, isPaused, isOutvoted, hasAgreed atomic.Bool
	// readDuration is that of each job, in nanoseconds.
	readDuration, jobCount atomic.Int64
}

type testCluster struct {
	verifier *ledger.Verifier
	nodes    map[ledger.NodeID]*testNode
}

// runWithCluster runs test with five voters and a simulated clock. Node alteredID has another refusal than the rest.
func runWithCluster(t *testing.T, alteredID ledger.NodeID, test func(*testing.T, *testCluster)) {
	genesis, keys, err := ledger.NewGenesis("test", 1<<20, 100, []ledger.NodeID{1, 2, 3, 4, 5}, 1, rand.NewChaCha8([32]byte{}))
	require.NoError(t, err)
	c := &testCluster{nodes: map[ledger.NodeID]*testNode{}}
	c.verifier, err = ledger.NewVerifier(genesis)
	require.NoError(t, err)
	// The engine pools zstd codecs, whose channels must not leave the bubble. Two collections empty a sync.Pool.
	defer runtime.GC()
	defer runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		for id, key := range keys {
			signer, err := ledger.NewSigner(genesis, key)
			require.NoError(t, err)
			c.addNode(t, signer, openStore(t, genesis, id == alteredID))
		}
		test(t, c)
	})
}

func openStore(t *testing.T, genesis *ledger.Genesis, isAltered bool) *store.Store {
	return openStoreWithShape(t, genesis, isAltered, engine.DefaultShape)
}

func openStoreWithShape(t *testing.T, genesis *ledger.Genesis, isAltered bool, shape engine.Shape) *store.Store {
	committed, err := store.Open(store.Options{FS: vfs.NewMem(), DataDirectory: "/data", Genesis: genesis, Deterministic: true, Shape: shape})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, committed.Close()) })
	writeFlushes(t, committed, lastIndex, isAltered)
	return committed
}

// writeFlushes makes each further log index through endIndex a flush point.
func writeFlushes(t *testing.T, committed *store.Store, endIndex cluster.LogIndex, isAltered bool) {
	refusal := transaction.Decision{Client: []byte("gate"), Number: 1}
	if isAltered {
		refusal.Outcome.ConditionIndex = 1
	}
	for index := committed.GetDurableIndex() + 1; index <= endIndex; index++ {
		flush, err := committed.ApplyEntry(cluster.LogPosition{Term: 2, Index: index}, &transaction.Batch{
			BatchHeader: transaction.BatchHeader{Term: 2, FirstVersion: 2, Time: 1, RequestsFlush: true}, Decisions: []transaction.Decision{refusal},
		})
		require.NoError(t, err)
		require.NoError(t, committed.WriteFlush(flush, ledger.Hash{1}))
	}
}

func (c *testCluster) addNode(t *testing.T, signer *ledger.Signer, committed *store.Store) {
	node := &testNode{}
	node.Service = NewService(Options{
		Store: committed, Signer: signer, AskPeer: NewAskFunc(c.sendRequest),
		GetVerifier: func() (*ledger.Verifier, error) { return c.verifier, nil },
		NewThrottle: func(ctx context.Context, _ Priority) pacing.Throttle {
			node.jobCount.Add(1)
			return func(int) error {
				timing.SleepContext(ctx, time.Duration(node.readDuration.Load()))
				return ctx.Err()
			}
		},
		OnFailure:   func(err error) { node.isOutvoted.CompareAndSwap(false, errors.Is(err, ErrOutvoted)) },
		OnAgreement: func() { node.hasAgreed.Store(true) },
	})
	t.Cleanup(node.Close)
	c.nodes[signer.GetNodeID()] = node
}

func (c *testCluster) sendRequest(ctx context.Context, id ledger.NodeID, path string, _ http.Header) (*http.Response, error) {
	if c.nodes[id].isPaused.Load() {
		<-ctx.Done()
	}
	if c.nodes[id].isDown.Load() || ctx.Err() != nil {
		return nil, errors.New("no response")
	}
	recorder := httptest.NewRecorder()
	c.nodes[id].ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
	return recorder.Result(), nil
}

func (c *testCluster) getStatement(t *testing.T, id ledger.NodeID, request Request) store.HashedState {
	answer, err := c.nodes[id].AnswerRequest(t.Context(), request)
	require.NoError(t, err)
	require.False(t, answer.IsPending)
	return store.HashedState{Index: request.Index, Statement: answer.Statement}
}

func TestMajoritySignsWhileAMinorityIsUnavailable(t *testing.T) {
	runWithCluster(t, 0, func(t *testing.T, c *testCluster) {
		c.nodes[4].isDown.Store(true)
		c.nodes[5].isPaused.Store(true)
		c.nodes[2].readDuration.Store(int64(10 * jobIdleTimeout))
		ctx, cancel := context.WithTimeout(t.Context(), jobIdleTimeout*2)
		defer cancel()
		_, err := c.nodes[1].CollectStatement(ctx, lastIndex, 1)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		note, err := c.nodes[3].CollectStatement(t.Context(), lastIndex, 1)
		require.NoError(t, err)
		statement, err := c.verifier.OpenStateStatement(note)
		require.NoError(t, err)
		require.Equal(t, c.getStatement(t, 1, Request{Index: lastIndex}).Statement, statement)
		for _, id := range []ledger.NodeID{1, 2, 3} {
			require.EqualValues(t, 1, c.nodes[id].jobCount.Load(), "the second call resumes the first")
		}

		c.nodes[2].isDown.Store(true)
		_, err = c.nodes[3].CollectStatement(t.Context(), lastIndex, 1)
		require.ErrorIs(t, err, ErrNoMajority)
	})
}

func TestAlteredStateIsNotSignedAndItsNodeLearnsOfIt(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, c *testCluster) {
		_, err := c.nodes[1].CollectStatement(t.Context(), lastIndex, 2)
		require.ErrorIs(t, err, ErrNoMajority)
		time.Sleep(2 * answerTimeout)
		for id, node := range c.nodes {
			require.Equal(t, []bool{id == 2, id != 2}, []bool{node.isOutvoted.Load(), node.hasAgreed.Load()}, "node %d", id)
		}
	})
}

func TestMinorityOutvotesNobody(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, c *testCluster) {
		c.nodes[4].isDown.Store(true)
		// A signature under another member's key does not count.
		c.nodes[5].options.Signer = c.nodes[1].options.Signer
		request := Request{Index: lastIndex, Priority: PriorityScrub}
		require.ErrorIs(t, c.nodes[2].CompareState(t.Context(), request, c.getStatement(t, 2, request).Statement), ErrNoMajority)
		require.False(t, c.nodes[2].isOutvoted.Load())
	})
}

func TestJobsAreBoundedAndEndWithoutRequests(t *testing.T) {
	runWithCluster(t, 0, func(t *testing.T, c *testCluster) {
		node := c.nodes[1]
		node.readDuration.Store(int64(time.Hour))
		_, err := node.AnswerRequest(t.Context(), Request{Index: lastIndex})
		require.ErrorContains(t, err, "no state hash was requested")
		_, err = node.AnswerRequest(t.Context(), Request{Index: lastIndex + 1, Priority: PriorityExport})
		require.ErrorIs(t, err, store.ErrNotRetained)
		for index := cluster.LogIndex(2); index < lastIndex; index++ {
			answer, err := node.AnswerRequest(t.Context(), Request{Index: index, Priority: PriorityExport})
			require.NoError(t, err)
			require.True(t, answer.IsPending)
			_, err = node.AnswerRequest(t.Context(), Request{Index: lastIndex, Priority: PriorityScrub})
			require.ErrorContains(t, err, "other states")
		}
		_, err = node.AnswerRequest(t.Context(), Request{Index: lastIndex, Priority: PriorityRebuild})
		require.ErrorContains(t, err, "reading 4 other states")
		time.Sleep(jobIdleTimeout + answerTimeout)
		node.readDuration.Store(0)
		c.getStatement(t, 1, Request{Index: lastIndex, Priority: PriorityScrub})
	})
}

func TestCopiedFilesNeedAMajorityOrNoContradiction(t *testing.T) {
	for _, isDelta := range []bool{false, true} {
		runWithCluster(t, 2, func(t *testing.T, c *testCluster) {
			unconfirmedCount := 0
			confirmer := Confirmer{NodeID: 5, GetVoterIDs: c.verifier.GetMembership().GetVoterIDs, AskPeer: NewAskFunc(c.sendRequest), OnUnconfirmed: func(ledger.NodeID, bool) error {
				unconfirmedCount++
				return nil
			}}
			confirmCopy := func(sourceID ledger.NodeID) error {
				copied := c.getStatement(t, sourceID, Request{Index: 2, Priority: PriorityExport, IsDelta: isDelta})
				if isDelta {
					return confirmer.ConfirmDelta(t.Context(), copied, sourceID)
				}
				return confirmer.ConfirmBase(t.Context(), copied, sourceID, t.Context().Err)
			}
			c.nodes[3].readDuration.Store(int64(time.Minute))
			require.NoError(t, confirmCopy(1))
			require.ErrorIs(t, confirmCopy(2), store.ErrDamaged)
			c.nodes[4].isDown.Store(true)
			require.ErrorIs(t, confirmCopy(1), store.ErrDamaged)
			// A voter that is still starting is heard.
			c.nodes[2].isDown.Store(true)
			time.AfterFunc(absenceTimeout/2, func() { c.nodes[2].isDown.Store(false) })
			require.ErrorIs(t, confirmCopy(1), store.ErrDamaged)
			require.Zero(t, unconfirmedCount)
			c.nodes[2].isDown.Store(true)
			require.NoError(t, confirmCopy(1))
			require.Equal(t, 1, unconfirmedCount)
		})
	}
}

func TestRebuildRaisesTheRateOfTheJobOfAScrub(t *testing.T) {
	runWithCluster(t, 0, func(t *testing.T, c *testCluster) {
		c.restartNode(t, 1, openStoreWithShape(t, c.nodes[1].options.Store.GetGenesis(), false, smallSteps))
		node, rebuild := c.nodes[1], Request{Index: 2, Priority: PriorityRebuild}
		node.readDuration.Store(int64(answerTimeout * 3 / 2))
		answer, err := node.AnswerRequest(t.Context(), Request{Index: 2, Priority: PriorityScrub})
		require.NoError(t, err)
		require.True(t, answer.IsPending)
		node.readDuration.Store(0)
		require.Equal(t, c.getStatement(t, 2, rebuild), c.getStatement(t, 1, rebuild))
		require.EqualValues(t, 2, node.jobCount.Load(), "the number of throttles")
	})
}

// restartNode replaces the Service of a node whose store is open.
func (c *testCluster) restartNode(t *testing.T, id ledger.NodeID, committed *store.Store) {
	c.nodes[id].Close()
	c.addNode(t, c.nodes[id].options.Signer, committed)
}

func TestHashForARebuildSurvivesARestartAfterItsFlushPointHasExpired(t *testing.T) {
	runWithCluster(t, 0, func(t *testing.T, c *testCluster) {
		committed := openStoreWithShape(t, c.nodes[1].options.Store.GetGenesis(), false, smallSteps)
		rebuild := Request{Index: 2, Priority: PriorityRebuild}
		c.restartNode(t, 1, committed)
		c.nodes[1].readDuration.Store(int64(time.Hour))
		answer, err := c.nodes[1].AnswerRequest(t.Context(), rebuild)
		require.NoError(t, err)
		require.True(t, answer.IsPending)
		writeFlushes(t, committed, lastIndex+2*snapshot.BaseIntervalFlushes, false)
		_, err = committed.OpenRetainedState(rebuild.Index)
		require.ErrorIs(t, err, store.ErrNotRetained)

		c.restartNode(t, 1, committed)
		require.Equal(t, c.getStatement(t, 2, rebuild), c.getStatement(t, 1, rebuild))
		time.Sleep(jobIdleTimeout + answerTimeout)
		require.Empty(t, committed.ListResumableStates())
	})
}

func TestConfirmationAwaitsEachRestartOfAHashingVoter(t *testing.T) {
	runWithCluster(t, 0, func(t *testing.T, c *testCluster) {
		base := c.getStatement(t, 1, Request{Index: 2, Priority: PriorityRebuild})
		c.nodes[4].isDown.Store(true)
		c.nodes[2].readDuration.Store(int64(time.Minute))
		for _, outageStart := range []time.Duration{2 * absenceTimeout, 6 * absenceTimeout} {
			time.AfterFunc(outageStart, func() { c.nodes[2].isDown.Store(true) })
			time.AfterFunc(outageStart+absenceTimeout/2, func() { c.nodes[2].isDown.Store(false) })
		}
		require.NoError(t, c.newConfirmer().ConfirmBase(t.Context(), base, 1, t.Context().Err))
	})
}

func TestConfirmationOfDeltasAwaitsEachRestartOfAVoter(t *testing.T) {
	runWithCluster(t, 0, func(t *testing.T, c *testCluster) {
		confirmer, delta := c.newConfirmer(), c.getStatement(t, 1, Request{Index: 2, IsDelta: true})
		c.nodes[4].isDown.Store(true)
		for range 3 {
			c.nodes[2].isDown.Store(true)
			time.AfterFunc(absenceTimeout/2, func() { c.nodes[2].isDown.Store(false) })
			require.NoError(t, confirmer.ConfirmDelta(t.Context(), delta, 1))
			time.Sleep(absenceTimeout)
		}
	})
}

func TestConfirmationAwaitsVotersThatFlushAfterTheSource(t *testing.T) {
	runWithCluster(t, 0, func(t *testing.T, c *testCluster) {
		writeFlushes(t, c.nodes[1].options.Store, lastIndex+1, false)
		delta, result := c.getStatement(t, 1, Request{Index: lastIndex + 1, IsDelta: true}), make(chan error, 1)
		go func() { result <- c.newConfirmer().ConfirmDelta(t.Context(), delta, 1) }()
		time.Sleep(absenceTimeout / 2)
		writeFlushes(t, c.nodes[2].options.Store, lastIndex+1, false)
		writeFlushes(t, c.nodes[3].options.Store, lastIndex+1, false)
		require.NoError(t, <-result)
	})
}

func TestInvalidQueryIsRefused(t *testing.T) {
	for _, query := range []string{"", "index=-1&priority=1&delta=false", "index=2&priority=4&delta=false", "index=2&priority=-1&delta=false"} {
		recorder := httptest.NewRecorder()
		new(Service).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, Path+"?"+query, nil))
		require.Equal(t, http.StatusBadRequest, recorder.Code, query)
	}
}

func FuzzDecodeAnswer(f *testing.F) {
	sample := Answer{Statement: ledger.StateStatement{ID: ledger.GenesisID, Root: ledger.Hash{1}, StateHash: ledger.Hash{2}}, Signature: []byte("signature")}
	codectest.FuzzDecoder(f, sample, Answer.encodeAnswer, decodeAnswer)
}

func TestConfirmationSparesTheLeaderAndTheSourceWhileOthersAgree(t *testing.T) {
	runWithCluster(t, 0, func(t *testing.T, c *testCluster) {
		var askedCounts [6]atomic.Int32
		confirmer := Confirmer{NodeID: 5, LeaderID: 2, GetVoterIDs: c.verifier.GetMembership().GetVoterIDs, OnUnconfirmed: func(ledger.NodeID, bool) error { return ErrNoMajority }}
		confirmer.AskPeer = func(ctx context.Context, id ledger.NodeID, request Request) (Answer, error) {
			askedCounts[id].Add(1)
			return NewAskFunc(c.sendRequest)(ctx, id, request)
		}
		copied := c.getStatement(t, 1, Request{Index: 2, IsDelta: true})
		require.NoError(t, confirmer.ConfirmDelta(t.Context(), copied, 1))
		require.Zero(t, askedCounts[1].Load()+askedCounts[2].Load())
		c.nodes[3].isDown.Store(true)
		require.NoError(t, confirmer.ConfirmDelta(t.Context(), copied, 1))
		require.NotZero(t, askedCounts[2].Load())
	})
}

func TestCanceledJobEndsAndCanStartAgain(t *testing.T) {
	runWithCluster(t, 0, func(t *testing.T, c *testCluster) {
		node, request := c.nodes[1], Request{Index: 2, Priority: PriorityExport}
		node.readDuration.Store(int64(time.Hour))
		_, err := node.AnswerRequest(t.Context(), request)
		require.NoError(t, err)
		node.CancelJobs()
		time.Sleep(answerTimeout)
		_, err = node.AnswerRequest(t.Context(), Request{Index: 2})
		require.ErrorContains(t, err, "no state hash was requested")
		node.readDuration.Store(0)
		require.Equal(t, c.getStatement(t, 2, request), c.getStatement(t, 1, request))
	})
}
