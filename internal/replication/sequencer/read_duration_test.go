package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

func TestReadDurationDoesNotGrowWithTheCostOfARequest(t *testing.T) {
	l, largeValue := newTestLeader(t, 1, ledger.DefaultSnapshotInterval), make([]byte, 100)
	l.submitGroup(newPutRequest("large", largeValue))
	l.requireDrained()
	var loopTime time.Time
	var durations []time.Duration
	l.sequencer.options.GetLoopTime = func() time.Time {
		loopTime = loopTime.Add(time.Second)
		return loopTime
	}
	l.sequencer.options.RecordRead = func(duration time.Duration) { durations = append(durations, duration) }
	for _, conditions := range [][]transaction.Condition{
		nil,
		{{Kind: transaction.KeyAbsent, Key: []byte("absent")}},
		{{Kind: transaction.ValueEquals, Key: []byte("large"), Value: largeValue}},
	} {
		l.submitGroup(newPutRequest("other", nil, conditions...))
		l.requireDrained()
	}
	require.Equal(t, []time.Duration{time.Second, time.Second / 2}, durations, "the recorded durations for one key, two keys and a large value")
}
