package standby

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestRetentionIsRoundedUpAndSuspendedOnALowDisk(t *testing.T) {
	for retentionBytes, expected := range map[int64]int{0: 0, 1: 1, 100: 1, 101: 2} {
		isDiskLow := false
		f := &Follower{genesis: &ledger.Genesis{ChunkSizeBytes: 100}, options: Options{RetentionBytes: retentionBytes, IsDiskLow: func() bool { return isDiskLow }}}
		require.Equal(t, expected, f.getRetainedChunkCount())
		isDiskLow = true
		require.Zero(t, f.getRetainedChunkCount())
	}
}
