package watch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/pacing"
)

func TestFanOutBeyondTheBudgetIsDelayedButComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := new(pacing.LatencyGovernor).NewBudget(1 << 20)
		for range 100 {
			time.Sleep(time.Millisecond)
			budget.RecordLatency(time.Now(), time.Millisecond)
		}
		hub, source := newTestHub(1, func(limits *Limits) { limits.Budget = budget })
		addWatcher := func(prefix string) *Watcher {
			w, err := hub.AddWatcher(newFilter(prefix), getID(1), 1)
			require.NoError(t, err)
			return w
		}
		var sharing []*Watcher
		for range 100 {
			sharing = append(sharing, addWatcher(""))
		}
		single, startedAt := addWatcher("own"), time.Now()
		for version := 2; version <= 5; version++ {
			source.appendRecord("own")
			_, err := receiveThrough(single, version)
			require.NoError(t, err)
		}
		require.Less(t, time.Since(startedAt), 20*time.Millisecond)
		single.Close(ErrClosed)
		for _, w := range sharing {
			events, err := receiveThrough(w, 5)
			require.NoError(t, err)
			require.Equal(t, source.listEvents("", 1), events)
			w.Close(ErrClosed)
		}
		require.Greater(t, time.Since(startedAt), 300*time.Millisecond)
		time.Sleep(time.Second)
	})
}
