package sequencer

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

func (l *testLeader) generateHoldRequest(keyCount int) (request transaction.Request) {
	random := l.random
	drawKey := func() []byte {
		return fmt.Appendf(nil, "%c/%d/%d", 'a'+random.IntN(2), random.IntN(1+keyCount/4), random.IntN(5))
	}
	for range random.IntN(3) {
		prefix := drawKey()[:[]int{1, 2, 4, 4, 4, 5}[random.IntN(6)]]
		request.Conditions = append(request.Conditions, transaction.Condition{Kind: transaction.PrefixExists + transaction.ConditionKind(random.IntN(2)), Key: prefix})
	}
	request.Writes = []transaction.Write{{Key: drawKey(), Delete: random.IntN(5) != 0}}
	// This condition always holds, and makes the content unique.
	request.Conditions = append(request.Conditions, transaction.Condition{Kind: transaction.KeyAbsent, Key: fmt.Append(nil, "unique/", random.Uint64())})
	if random.IntN(2) == 0 {
		request.ClientID, request.Number = []byte("client"), 1+random.Uint64N(2000)
	}
	return request
}

func TestPrefixConditionsMatchSerialExecution(t *testing.T) {
	checkRandomSchedules(t, (*testLeader).generateHoldRequest)
}

func newHandoff(container, serial int) transaction.Request {
	return transaction.Request{
		Conditions: []transaction.Condition{{Kind: transaction.PrefixAbsent, Key: fmt.Appendf(nil, "hold/%d/", container)}},
		Writes:     []transaction.Write{{Key: fmt.Appendf(nil, "container/%d", container), Value: fmt.Append(nil, serial)}},
	}
}

func TestPrefixesOfOneSegmentShareOneScan(t *testing.T) {
	l := newTestLeader(t, 1, 1000)
	for container := range 200 {
		l.submitGroup(newHandoff(container, 0))
	}
	l.requireDrained()
	require.Len(t, l.store.entries, 200)
	require.Equal(t, 1, l.store.scanCount)
}

func TestDeletedKeysArePassedOnceAndDelayNoOtherRequest(t *testing.T) {
	l := newTestLeader(t, 1, 1000)
	for index := range 90 {
		l.store.entries[fmt.Sprintf("hold/1/%d", index)] = transaction.Entry{ID: ledger.GenesisID, Deleted: true}
	}
	// Two submissions share one message.
	l.submitGroup(newHandoff(1, 0))
	l.submitGroup(newHandoff(2, 0))
	l.sequencer.RollBack(l.term)
	l.sequencer.Enqueue(1, append(l.groups[0][:1:1], l.groups[1]...))
	l.requireDrained()
	slow, other := l.results[forward.CorrelationID{}], l.results[forward.CorrelationID{Submission: 1}]
	require.Less(t, other.ID.Version, slow.ID.Version)

	scanCount := l.store.scanCount
	l.submitGroup(newHandoff(1, 1))
	l.requireDrained()
	require.Equal(t, scanCount, l.store.scanCount)
}
