package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestFindLastIDRefusesATimeWithinAWideBound(t *testing.T) {
	// Version N has the time N * 10 s, and only version 2 has a wide bound.
	source := func(version, _ ledger.Version, visit func([]byte) error) error {
		record := ledger.Record{Kind: ledger.KindCheckpoint, ID: ledger.TransactionID{Term: 2, Version: version}, Time: ledger.Timestamp(version) * 10e6, TimeBound: ledger.TimeTolerance}
		if version == 2 {
			record.TimeBound = 5 * time.Second
		}
		return visit(record.AppendFrame(nil)[ledger.FrameHeaderBytes:])
	}
	for limit, expected := range map[ledger.Timestamp]ledger.Version{10e6: 1, 20e6 - 1: 1, 20e6: 0, 24_750_000 - 1: 0, 24_750_000: 2, 30e6: 3} {
		if id, err := FindLastID(source, 1, 3, limit); expected == 0 {
			require.ErrorIs(t, err, ledger.ErrTimeUncertain, "limit=%d", limit)
		} else {
			require.NoError(t, err, "limit=%d", limit)
			require.Equal(t, expected, id.Version, "limit=%d", limit)
		}
	}
}
