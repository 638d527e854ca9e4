package wal

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDamageInASummarizedSegmentIsHarmlessAfterAPowerLoss(t *testing.T) {
	fs, _ := newRetainedLog(t)
	fs = cloneSyncedState(fs)
	flipByte(t, fs, formatSegmentName(2), 200)
	log, recovery := openLog(t, newTestOptions(fs))
	require.NoError(t, recovery.Damage)
	_, lastIndex := getBounds(t, log)
	require.EqualValues(t, 41, lastIndex)
}

func TestScrubDropsOnlyDamagedSummarizedSegments(t *testing.T) {
	for name, offset := range map[string]int64{"no damage": -1, "header": 3, "payload": 200, "second group": blockBytes + 200} {
		t.Run(name, func(t *testing.T) {
			fs, intact := newRetainedLog(t)
			expected := intact.entries
			if offset >= 0 {
				flipByte(t, fs, formatSegmentName(2), offset)
				expected = expected[4:]
			}
			log, _ := openLog(t, newTestOptions(fs))
			require.NoError(t, log.ScrubSummarizedSegments(41, func(int) error { return nil }))
			for _, full := range log.segments {
				log.removeSummary(full.number)
			}
			require.NoError(t, log.Close())
			actual, recovery := recoverContents(t, fs)
			require.NoError(t, recovery.Damage)
			require.Equal(t, expected, actual.entries)
		})
	}
}
