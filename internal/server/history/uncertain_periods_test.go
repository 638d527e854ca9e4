package history

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestReadByTimeFailsNextToAnUncertainPeriod(t *testing.T) {
	// Version N has the time N * 100, and version 5 is the last.
	source := func(version, _ ledger.Version, visit func([]byte) error) error {
		record := ledger.Record{Kind: ledger.KindCheckpoint, ID: ledger.TransactionID{Term: 2, Version: version}, Time: ledger.Timestamp(version) * 100}
		return visit(record.AppendFrame(nil)[ledger.FrameHeaderBytes:])
	}
	for _, isOpen := range []bool{false, true} {
		periods := []ledger.UncertainPeriod{{Start: 250, End: 400, IsOpen: isOpen}}
		for limit, expected := range map[ledger.Timestamp]bool{199: false, 200: true, 400: true, 401: isOpen, 550: isOpen} {
			err := CheckUncertainPeriods(source, periods, ledger.Version(limit/100+1), 5, limit)
			require.Equal(t, expected, errors.Is(err, ledger.ErrTimeUncertain), "is_open=%t limit=%d: %v", isOpen, limit, err)
		}
	}
}
