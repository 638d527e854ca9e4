package watch

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestWatcherEndsAsStalledOnlyAfterItStopsSending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Second)
		hub, source := newTestHub(1, func(limits *Limits) { limits.TotalBytes = 1 })
		source.appendRecord("key")
		w, err := hub.AddWatcher(newFilter(""), getID(1), 1)
		require.NoError(t, err)
		defer w.Close(ErrClosed)
		for range 20 {
			time.Sleep(hub.limits.ProgressInterval / 3)
			w.RecordSend()
		}
		require.NoError(t, w.GetContext().Err())
		time.Sleep(3 * hub.limits.ProgressInterval)
		require.Error(t, w.GetContext().Err())
	})
}

func TestSharedEventCountsOnceTowardTheTotalLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Second)
		hub, source := newTestHub(1, func(limits *Limits) { limits.TotalBytes = 4 << 10 })
		var watchers []*Watcher
		for range 20 {
			w, err := hub.AddWatcher(newFilter(""), getID(1), 1)
			require.NoError(t, err)
			defer w.Close(ErrClosed)
			watchers = append(watchers, w)
		}
		source.appendRecord(strings.Repeat("k", 1000))
		time.Sleep(5 * hub.limits.ProgressInterval)
		for _, w := range watchers {
			events, err := receiveThrough(w, 2)
			require.NoError(t, err)
			require.Equal(t, source.listEvents("", 1), events)
			w.Close(ErrClosed)
		}
		_, unsentBytes := hub.GetUsage()
		require.Zero(t, unsentBytes)
	})
}

func TestNewReplaysStarveNoWatcher(t *testing.T) {
	const recordCount = 100
	hub, _ := newTestHub(recordCount, func(limits *Limits) { limits.ReadBytes = 1 })
	readers, reused := &readerGroup{hub: hub, ctx: t.Context(), liveVersion: recordCount}, newBatch()
	addWatcher := func(version int) *Watcher {
		w := &Watcher{hub: hub, selector: newSelector(newFilter("none")), position: getID(version), ctx: t.Context()}
		hub.watchers = append(hub.watchers, w)
		return w
	}
	// Each watcher starts at another phase of the sweep.
	for _, version := range []int{recordCount - 1, 1, recordCount / 2} {
		w := addWatcher(version)
		for range 4*recordCount + 7 {
			addWatcher(1)
			_, err := readers.deliverBatch(reused, readers.selectFirstVersionLocked(&readers.recent), false)
			require.NoError(t, err)
		}
		require.Equal(t, ledger.Version(recordCount), w.position.Version)
	}
}

// prunedSource blocks the reads before firstLocalVersion until archiveResumed is closed.
type prunedSource struct {
	*memorySource
	firstLocalVersion ledger.Version
	archiveResumed    chan struct{}
}

func (s prunedSource) GetFirstLocalVersion() ledger.Version {
	return s.firstLocalVersion
}

func (s prunedSource) ReadFrames(first ledger.Version, maxBytes int) ([]byte, error) {
	if first < s.firstLocalVersion {
		<-s.archiveResumed
	}
	return s.memorySource.ReadFrames(first, maxBytes)
}

func TestHungArchiveDelaysNoWatcherOfLocalRecords(t *testing.T) {
	const recordCount, firstLocalVersion = 100, 50
	for _, recentVersions := range []ledger.Version{10, recordCount} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Second)
			hub, source := newTestHub(recordCount, func(limits *Limits) { limits.RecentVersions, limits.ReadBytes = recentVersions, 1 })
			archiveResumed := make(chan struct{})
			hub.source = prunedSource{source, firstLocalVersion, archiveResumed}
			watchers := map[int]*Watcher{}
			for _, after := range []int{firstLocalVersion - 2, 1, firstLocalVersion - 1, recordCount - 1} {
				w, err := hub.AddWatcher(newFilter(""), getID(after), recordCount)
				require.NoError(t, err)
				defer w.Close(ErrClosed)
				watchers[after] = w
				time.Sleep(time.Second)
			}
			hub.mutex.Lock()
			localPositions := []ledger.TransactionID{watchers[firstLocalVersion-1].position, watchers[recordCount-1].position}
			hub.mutex.Unlock()
			close(archiveResumed)
			require.Equal(t, []ledger.TransactionID{getID(recordCount), getID(recordCount)}, localPositions, "a local watcher waits for the archive")
			for after, w := range watchers {
				events, err := receiveThrough(w, recordCount)
				require.NoError(t, err)
				require.Equal(t, source.listEvents("", after), events)
			}
		})
	}
}
