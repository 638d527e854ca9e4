package audit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// generateTimedLedger gives three consecutive records each time, and signs all but the last record.
func generateTimedLedger(t *testing.T) *testLedger {
	l := newTestLedger(t, 1, testChunkSizeBytes, ledger.DefaultSnapshotInterval)
	for index := range 60 {
		l.appendTransaction(ledger.Write{Key: fmt.Append(nil, index/10), Value: make([]byte, testChunkSizeBytes/8)})
		l.records[index+1].Time = testStartTime + ledger.Timestamp(index/3*2)
	}
	l.appendCheckpoint(l.getLastVersion())
	return l
}

func TestSearchesByTimeAndKeyMatchALinearScan(t *testing.T) {
	l := generateTimedLedger(t)
	source, signed := Source{Directory: l.writeDirectory()}, l.records[:len(l.records)-1]
	for limit := testStartTime - 1; limit < testStartTime+41; limit++ {
		count := slices.IndexFunc(signed, func(record ledger.Record) bool { return record.Time > limit })
		version, err := source.FindLastVersion(t.Context(), limit.GetTime())
		if count < 0 {
			require.ErrorIs(t, err, ErrTimeNotCovered)
			continue
		}
		require.NoError(t, err)
		require.EqualValues(t, max(count, 1), version)
		first, err := source.FindFirstVersion(t.Context(), limit.GetTime().Add(time.Nanosecond))
		require.NoError(t, err)
		require.EqualValues(t, count+1, first)
		record, err := source.FindLastWrite(t.Context(), []byte("1"), version)
		require.NoError(t, err)
		if require.Equal(t, version >= 12, record != nil); record != nil {
			require.Equal(t, min(version, 21), record.ID.Version)
		}
	}
}

func TestSearchByTimeRefusesAlteredTimes(t *testing.T) {
	l := generateTimedLedger(t)
	l.records[30].Time++
	_, err := Source{Directory: l.writeDirectory()}.FindLastVersion(t.Context(), l.records[29].Time.GetTime())
	requireCheckError(t, err, "root")
}
