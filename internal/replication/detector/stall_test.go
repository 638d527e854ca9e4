package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

func TestStallMonitor(t *testing.T) {
	const step = 100 * time.Millisecond
	for name, test := range map[string]struct {
		getProgress   func(count uint64) (Progress, RequestProgress)
		expected      Slowness
		expectedDelay time.Duration
	}{
		"no progress":  {func(uint64) (_ Progress, _ RequestProgress) { return }, StalledCommits, 5 * time.Second},
		"slow flushes": {func(uint64) (Progress, RequestProgress) { return Progress{}, RequestProgress{IsStoreBehind: true} }, StalledCommits, 30 * time.Second},
		"replies":      {func(count uint64) (Progress, RequestProgress) { return Progress{}, RequestProgress{ReplyCount: count} }, NotSlow, time.Minute},
		"uncommitted entry": {func(count uint64) (Progress, RequestProgress) {
			return Progress{LastIndex: 1}, RequestProgress{ReplyCount: count, OldestPrefetch: count}
		}, StalledCommits, 5 * time.Second},
		"large entry": {func(uint64) (Progress, RequestProgress) {
			return Progress{LastIndex: 1, TransmissionTime: GetTransmissionTime(1 << 20)}, RequestProgress{}
		}, StalledCommits, 21 * time.Second},
		"long prefetch": {func(count uint64) (Progress, RequestProgress) {
			return Progress{}, RequestProgress{OldestPrefetch: 1, ReadCount: count / 30}
		}, NotSlow, time.Minute},
		"slow commits": {func(count uint64) (Progress, RequestProgress) {
			return Progress{LastIndex: 1000, CommitIndex: cluster.LogIndex(count / 40)}, RequestProgress{}
		}, NotSlow, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			d := newThreeNodeDetector(1)
			d.SetHoldsWrites(true)
			var monitor StallMonitor
			actual := NotSlow
			for count := uint64(1); actual == NotSlow && d.round.now.Sub(startTime) < time.Minute; count++ {
				d.StartRound(d.round.now.Add(step), 0)
				progress, requests := test.getProgress(count)
				actual = d.CheckStall(&monitor, progress, requests)
			}
			require.Equal(t, test.expected, actual, "the stall")
			require.InDelta(t, test.expectedDelay, d.round.now.Sub(startTime), float64(2*step))
		})
	}
}
