package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

func (p *principalTest) enqueueOrdered(number, after uint64) {
	request := newPutRequest("key", []byte{byte(number)})
	p.sequencer.Enqueue(1, []forward.Request{{
		CorrelationID: forward.CorrelationID{Submission: number}, ClientID: []byte("client"), Number: number,
		Order: transaction.Order{IsOrdered: true, After: after}, Content: request.AppendContent(nil),
	}})
	p.advanceSequencer()
}

func TestOrderedRequestWaitsForItsPredecessor(t *testing.T) {
	p := newPrincipalTest(t)
	p.enqueueOrdered(5, 3)
	p.evaluateRequests()
	require.Empty(t, p.replies, "replies before a majority has confirmed the leader")
	p.commitLog()
	require.Equal(t, map[uint64]transaction.ResultCode{5: transaction.OutOfOrder}, p.replies, "replies before the predecessor")
	require.Empty(t, p.unapplied[0].Decisions)
	// The predecessor counts as soon as it is speculative.
	for _, numbers := range [][2]uint64{{3, 0}, {5, 3}, {4, 3}} {
		p.enqueueOrdered(numbers[0], numbers[1])
		p.evaluateRequests()
	}
	p.commitLog()
	require.Equal(t, map[uint64]transaction.ResultCode{3: transaction.Committed, 4: transaction.RequestVoid, 5: transaction.Committed}, p.replies)
}

func TestSlowPrefetchSeesALaterNumberThatWasEvicted(t *testing.T) {
	p := newPrincipalTest(t)
	p.enqueueOrdered(1, 0)
	p.runPrefetchTask()
	delayed := p.events
	p.events = nil
	p.enqueueOrdered(2, 0)
	p.evaluateRequests()
	p.commitLog()
	p.storeLog()
	p.evictRetainedBatches()
	p.events = delayed
	p.evaluateRequests()
	p.commitLog()
	require.Equal(t, map[uint64]transaction.ResultCode{1: transaction.RequestVoid, 2: transaction.Committed}, p.replies, "replies after the eviction")
	require.Empty(t, p.sequencer.speculation.requestPinCounts)
}

func TestNoRequestIsEvaluatedAfterAnUpgradeRecord(t *testing.T) {
	p := newPrincipalTest(t)
	p.sequencer.AddUpgrade(ledger.Upgrade{ClusterVersion: ledger.ClusterVersion3})
	p.enqueueWrite(1, "clerk", 0, []byte("key"))
	p.evaluateRequests()
	p.commitLog()
	require.Len(t, p.unapplied, 1, "batches of the speculation")
	require.False(t, p.sequencer.HasAppliedUpgrade(p.store.base.ClusterVersion))
	require.True(t, p.sequencer.HasAppliedUpgrade(ledger.ClusterVersion3))
}

func TestStatedOriginLiftsTheRulesOfARestore(t *testing.T) {
	genesis := &ledger.Genesis{LedgerID: "0123456789", Parent: &ledger.Parent{Genesis: &ledger.Genesis{}}}
	for _, state := range []transaction.RequestState{transaction.RequestNew, transaction.RequestRetired} {
		require.Equal(t, transaction.RequestRetired, applyRestoreRule(state, &forward.Request{ClientID: []byte("gate")}, genesis))
		require.Equal(t, transaction.RequestNew, applyRestoreRule(state, &forward.Request{ClientID: []byte("gate@01234567")}, genesis))
		require.Equal(t, transaction.RequestNew, applyRestoreRule(state, &forward.Request{ClientID: []byte("gate"), Origin: transaction.OriginCurrent}, genesis))
	}
}

func TestUnconvertedOutboxEntryNeverExecutesAtVersion3(t *testing.T) {
	p := newPrincipalTest(t)
	p.sequencer.speculation.clusterVersion = ledger.ClusterVersion3
	request := newPutRequest("key", nil)
	for number, origin := range map[uint64]transaction.Origin{1: transaction.OriginUnstated, 2: transaction.OriginCurrent} {
		p.sequencer.Enqueue(1, []forward.Request{{
			CorrelationID: forward.CorrelationID{Submission: number}, ClientID: []byte("gate.0@0123abcd"), Number: number, Origin: origin, Content: request.AppendContent(nil),
		}})
	}
	p.advanceSequencer()
	p.evaluateRequests()
	p.commitLog()
	require.Equal(t, map[uint64]transaction.ResultCode{1: transaction.Unavailable, 2: transaction.Committed}, p.replies, "replies by origin")
}
