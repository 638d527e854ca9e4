package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestCopyReturnsToASourceThatHasRecovered(t *testing.T) {
	const congestedRate, narrowRate = 20_000, 100_000
	h := generateHistory(t, 5, 1, 1<<20, 10, 100<<10)
	runWithSimulatedClock(t, func(t *testing.T) {
		peer, r := h.newNode(t, 1).openSource(), newReceiver(Options{NodeID: 9})
		isReturning := func(linkRate rate.Limit) bool {
			return searchFasterPeer(t.Context(), r, 2, narrowRate, newSimulatedLink(linkRate).newClient(1, peer))
		}
		r.recordFormerSource(1, congestedRate)
		require.True(t, isReturning(rate.Inf), "a return after the first departure")
		r.recordFormerSource(1, congestedRate)
		require.False(t, isReturning(rate.Inf), "a return directly after the second departure")
		time.Sleep(2 * maxRateWindow)
		require.True(t, isReturning(10*narrowRate), "a return after the rate has expired")
	})
}

func TestTwoPeersShareNoDownloadOfABase(t *testing.T) {
	h := generateSmallHistory(t, 1, baseFlushCount+2)
	peer := h.newNode(t, len(h.batches)).openSource()
	first, err := newSimulatedLink(rate.Inf).newClient(1, peer).GetInventory(t.Context(), 9)
	require.NoError(t, err)
	second, err := newSimulatedLink(rate.Inf).newClient(2, peer).GetInventory(t.Context(), 9)
	require.NoError(t, err)
	require.NotEmpty(t, first.BaseFiles)
	for index, file := range first.BaseFiles {
		require.NotEqual(t, formatDownloadName(file), formatDownloadName(second.BaseFiles[index]))
	}
}
