package sequencer

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

func TestSlowAdditionSeesAnEvictedInteger(t *testing.T) {
	l, value := newTestLeader(t, 1, ledger.DefaultSnapshotInterval), make([]byte, 1<<20)
	// The value is not sent. The reference store expects it in the record.
	request := newPutRequest("counter", []byte("42"))
	request.Writes[0].Add = &transaction.Addition{Delta: 1, Max: 100}
	l.expectedSums = map[forward.CorrelationID]transaction.Sums{{}: transaction.Sums(transaction.AppendSum(nil, 42))}
	l.submitGroup(request)
	l.advanceSequencer()
	l.runPrefetchTask()
	delayed := l.events
	l.events = nil

	l.submitGroup(newPutRequest("counter", []byte("41")))
	for index := range maxRetainedBytes/len(value) + 8 {
		l.submitGroup(newPutRequest(fmt.Sprint("key", index), value))
		l.completePrefetches()
		l.applyLog()
	}
	require.True(t, l.sequencer.speculation.writes.findEntry(newLayerKey([]byte("counter"))).value.isEvicted)
	l.events = delayed
	l.requireDrained()
	require.Equal(t, transaction.Committed, l.results[forward.CorrelationID{}].Code)
}
