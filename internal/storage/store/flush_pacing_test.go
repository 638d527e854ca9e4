package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWritebackIsUnpacedOnlyFromALateFlushUntilTheLoadFalls(t *testing.T) {
	var load flushLoad
	const fast, slow = maxSaturatedFillTime / 2, 2 * maxSaturatedFillTime
	require.False(t, load.startFlush(fast), "a replay fills the first memtable quickly too")
	load.recordFlush(true)
	require.True(t, load.startFlush(fast))
	load.recordFlush(false)
	require.True(t, load.startFlush(fast))
	require.False(t, load.startFlush(slow))
	require.False(t, load.startFlush(fast))
}
