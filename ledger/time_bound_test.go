package ledger

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeBoundIsRoundedUp(t *testing.T) {
	for latest, expected := range map[Timestamp]time.Duration{
		-1e9: TimeTolerance, 0: TimeTolerance, 250_000: TimeTolerance, 250_001: 2 * TimeTolerance, math.MaxInt64: maxTimeBound,
	} {
		require.Equal(t, expected, NewTimeBound(0, latest), "latest=%d", latest)
	}
}

func TestTimeBoundEncoding(t *testing.T) {
	record := Record{Kind: KindCheckpoint, ID: TransactionID{Term: 3, Version: 4}, Time: 5, TimeBound: TimeTolerance, Payload: []byte("p")}
	body := record.AppendFrame(nil)[FrameHeaderBytes:]
	require.Equal(t, []byte{0x84, 3, 4, 5, 1, 'p'}, body)
	var decoded Record
	require.NoError(t, decoded.DecodeBody(body))
	require.Equal(t, record, decoded)
	require.ErrorIs(t, decoded.DecodeBody([]byte{0x84, 3, 4, 5, 0, 'p'}), ErrCorrupt, "a bound of 0 would be a second encoding of no bound")
	require.ErrorIs(t, decoded.DecodeBody([]byte{0x84, 3, 4, 5, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f}), ErrCorrupt)
}
