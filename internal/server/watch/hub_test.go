package watch

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

const testTimeout = time.Minute

// memorySource is a ledger whose version v has term 1 + v/1000.
type memorySource struct {
	isFenced   atomic.Bool
	mutex      sync.Mutex
	frames     [][]byte
	keys       [][]string
	readCount  int // of records
	confirmErr error
	// Reading unreadableVersion fails.
	unreadableVersion ledger.Version
}

func getID(version int) ledger.TransactionID {
	return ledger.TransactionID{Term: ledger.Term(1 + version/1000), Version: ledger.Version(version)}
}

func (s *memorySource) appendRecord(keys ...string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record := ledger.Record{Kind: ledger.KindTransaction, ID: getID(len(s.frames) + 1)}
	if len(keys) == 0 {
		record.Kind = ledger.KindCheckpoint
	}
	for _, key := range keys {
		record.Writes = append(record.Writes, ledger.Write{Key: []byte(key), Value: []byte("line\n\nid: 9.9")})
	}
	s.frames, s.keys = append(s.frames, record.AppendFrame(nil)), append(s.keys, keys)
}

func (s *memorySource) getLastVersion() ledger.Version {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return ledger.Version(len(s.frames))
}

func (s *memorySource) ReadFrames(first ledger.Version, maxBytes int) (frames []byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if first == s.unreadableVersion {
		return nil, ledger.ErrCorrupt
	}
	for _, frame := range s.frames[first-1:] {
		if len(frames) > 0 && len(frames)+len(frame) > maxBytes {
			break
		}
		frames = append(frames, frame...)
		s.readCount++
	}
	return frames, nil
}

func (*memorySource) GetFirstLocalVersion() ledger.Version {
	return 1
}

func (s *memorySource) WaitForVersion(version ledger.Version, deadline time.Time) error {
	for s.getLastVersion() < version {
		if time.Now().After(deadline) {
			return cluster.ErrTimeout
		}
		time.Sleep(time.Millisecond)
	}
	return nil
}

func (s *memorySource) IsFenced() bool {
	return s.isFenced.Load()
}

func (s *memorySource) ConfirmCurrent(time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.confirmErr
}

// listEvents returns "ID key key" for each transaction after version that writes under prefix.
func (s *memorySource) listEvents(prefix string, after int) (events []string) {
	for index, keys := range s.keys[after:] {
		event := ""
		for _, key := range keys {
			if strings.HasPrefix(key, prefix) && key[0] != 0xFF {
				event += " " + key
			}
		}
		if event != "" {
			events = append(events, getID(after+index+1).String()+event)
		}
	}
	return events
}

func newTestHub(recordCount int, adjust func(*Limits)) (*Hub, *memorySource) {
	source, limits := &memorySource{}, DefaultLimits
	for index := range recordCount {
		source.appendRecord(fmt.Sprint("key/", index%100, "/"))
	}
	limits.ProgressInterval, limits.BatchInterval = 10*time.Millisecond, time.Millisecond
	adjust(&limits)
	return NewHub(source, limits), source
}

// receiveEvents takes events once, in the form of listEvents, and returns the last event ID.
func receiveEvents(w *Watcher) (events []string, lastID ledger.TransactionID, err error) {
	segments, err := w.TakeEvents()
	for event := range strings.SplitSeq(strings.TrimSuffix(string(bytes.Join(segments, nil)), "\n\n"), "\n\n") {
		if err != nil {
			break
		}
		lines := strings.Split(event, "\n")
		var data struct {
			TransactionID ledger.TransactionID `json:"transaction_id"`
			Writes        []struct{ Key string }
		}
		err = json.Unmarshal([]byte(strings.TrimPrefix(lines[len(lines)-1], "data: ")), &data)
		if lastID = data.TransactionID; lines[0] != "id: "+lastID.String() {
			err = fmt.Errorf("event %q has another ID than its data", event)
		}
		if lines[1] != "event: progress" {
			events = append(events, lastID.String())
			for _, write := range data.Writes {
				events[len(events)-1] += " " + write.Key
			}
		}
	}
	return events, lastID, err
}

func receiveThrough(w *Watcher, version int) (events []string, err error) {
	for lastID := (ledger.TransactionID{}); err == nil && int(lastID.Version) < version; {
		var received []string
		received, lastID, err = receiveEvents(w)
		events = append(events, received...)
	}
	return events, err
}

func TestFirstEventIsTheStartPositionEvenIfTransactionsAreQueued(t *testing.T) {
	hub, source := newTestHub(10, func(*Limits) {})
	w, err := hub.AddWatcher(newFilter(""), getID(5), source.getLastVersion())
	require.NoError(t, err)
	defer w.Close(ErrClosed)
	for unsentBytes := 0; unsentBytes == 0; _, unsentBytes = hub.GetUsage() {
		<-w.signal
	}
	events, err := w.TakeEvents()
	require.NoError(t, err)
	require.Regexp(t, "^id: 1.5\nevent: progress\n.*\n\nid: 1.6\n", string(bytes.Join(events, nil)))
}

func TestProgressNamesNoRecordAfterAFence(t *testing.T) {
	hub, source := newTestHub(10, func(*Limits) {})
	w, err := hub.AddWatcher(newFilter(""), getID(10), source.getLastVersion())
	require.NoError(t, err)
	defer w.Close(ErrClosed)
	_, err = w.TakeEvents()
	require.NoError(t, err)
	source.isFenced.Store(true)
	hub.mutex.Lock()
	w.isProgressDue = true
	hub.mutex.Unlock()
	events, err := w.pollEvents()
	require.NoError(t, err)
	require.Empty(t, events, "a progress event follows the fence")
}

func TestWatchersReceiveExactlyTheirTransactions(t *testing.T) {
	const initialCount, finalCount = 2000, 6000
	hub, source := newTestHub(initialCount, func(limits *Limits) {
		limits.QueueBytes, limits.ReadBytes, limits.EncodedBytes, limits.RecentVersions = 2<<10, 4<<10, 16<<10, 300
	})
	prefixes := []string{"", "k", "key/", "key/1", "key/17/", "other", "none"}
	received := make([][]string, 6*len(prefixes))
	getStart := func(index int) int { return 1 + index*997%initialCount }
	var group errgroup.Group
	for index := range received {
		group.Go(func() error {
			random := rand.New(rand.NewPCG(5, uint64(index)))
			// Each iteration is a connection, which resumes at the last event ID.
			for position := getID(getStart(index)); position.Version < finalCount; {
				w, err := hub.AddWatcher(newFilter(prefixes[index%len(prefixes)]), position, source.getLastVersion())
				for count := 1 + random.IntN(30); err == nil && count > 0 && position.Version < finalCount; count-- {
					var events []string
					events, position, err = receiveEvents(w)
					received[index] = append(received[index], events...)
					time.Sleep(time.Duration(random.IntN(2)) * time.Millisecond)
				}
				if err != nil {
					return err
				}
				w.Close(ErrClosed)
			}
			return nil
		})
	}
	random := rand.New(rand.NewPCG(5, 5))
	for index := range finalCount - initialCount {
		keys := []string{fmt.Sprint("key/", random.IntN(30), "/"), "other", "key/1x", "\xffsystem"}
		random.Shuffle(len(keys), func(first, second int) { keys[first], keys[second] = keys[second], keys[first] })
		source.appendRecord(keys[:random.IntN(len(keys)+1)]...)
		if index%20 == 0 {
			time.Sleep(time.Millisecond)
		}
	}
	require.NoError(t, group.Wait())
	for index, events := range received {
		require.Equal(t, source.listEvents(prefixes[index%len(prefixes)], getStart(index)), events, "watcher %d", index)
	}
}

func TestWatcherThatDoesNotReadIsBoundedAndLosesNothing(t *testing.T) {
	const recordCount = 20_000
	hub, source := newTestHub(recordCount, func(limits *Limits) { limits.QueueBytes, limits.ReadBytes = 8<<10, 1<<10 })
	slow, err := hub.AddWatcher(newFilter(""), getID(1), 1)
	require.NoError(t, err)
	defer slow.Close(ErrClosed)
	fast, err := hub.AddWatcher(newFilter(""), getID(1), 1)
	require.NoError(t, err)
	events, err := receiveThrough(fast, recordCount)
	require.NoError(t, err)
	require.Equal(t, source.listEvents("", 1), events)
	fast.Close(ErrClosed)

	_, unsentBytes := hub.GetUsage()
	require.Less(t, unsentBytes, 16<<10)
	events, err = receiveThrough(slow, recordCount)
	require.NoError(t, err)
	require.Equal(t, source.listEvents("", 1), events)
}

func TestStalledWatcherEndsWhenTheTotalLimitIsReached(t *testing.T) {
	const recordCount = 2000
	hub, _ := newTestHub(recordCount, func(limits *Limits) {
		limits.TotalBytes, limits.ReadBytes, limits.ProgressInterval = 16<<10, 1<<10, 20*time.Millisecond
	})
	stalled, err := hub.AddWatcher(newFilter(""), getID(1), 1)
	require.NoError(t, err)
	<-stalled.GetContext().Done()
	_, err = stalled.TakeEvents()
	require.ErrorIs(t, err, cluster.ErrOverloaded)
	watcherCount, unsentBytes := hub.GetUsage()
	require.Zero(t, watcherCount+unsentBytes)
}

func TestLaggingWatchersShareAScan(t *testing.T) {
	const recordCount, watcherCount = 100_000, 100
	hub, source := newTestHub(recordCount, func(limits *Limits) { limits.ReadBytes = 8 << 10 })
	source.mutex.Lock() // No batch is read until every watcher is added.
	var group errgroup.Group
	for index := range watcherCount {
		w, err := hub.AddWatcher(newFilter(fmt.Sprint("key/", index, "/")), getID(1+index*37%watcherCount*500), recordCount)
		require.NoError(t, err)
		defer w.Close(ErrClosed)
		group.Go(func() error {
			_, err := receiveThrough(w, recordCount)
			return err
		})
	}
	source.mutex.Unlock()
	require.NoError(t, group.Wait())
	require.Less(t, source.readCount, 2*recordCount)
}

func TestFailuresEndTheAffectedWatchers(t *testing.T) {
	hub, source := newTestHub(100, func(limits *Limits) { limits.MaxWatchers = 2 })
	source.unreadableVersion = 11
	live, err := hub.AddWatcher(newFilter(""), getID(100), 100)
	require.NoError(t, err)
	source.mutex.Lock()
	lagging, err := hub.AddWatcher(newFilter(""), getID(10), 100)
	require.NoError(t, err)
	_, err = hub.AddWatcher(newFilter(""), getID(100), 100)
	require.ErrorIs(t, err, cluster.ErrOverloaded)
	source.mutex.Unlock()

	_, err = receiveThrough(lagging, 100)
	require.ErrorIs(t, err, ledger.ErrCorrupt)
	source.appendRecord("key")
	events, err := receiveThrough(live, 101)
	require.NoError(t, err)
	require.Equal(t, []string{"1.101 key"}, events)

	source.mutex.Lock()
	source.confirmErr = cluster.ErrUnavailable
	source.mutex.Unlock()
	_, err = receiveThrough(live, 102)
	require.ErrorIs(t, err, cluster.ErrUnavailable)
}

func TestNothingRunsWithoutWatchers(t *testing.T) {
	hub, _ := newTestHub(1000, func(*Limits) {})
	hasReaders := func() bool {
		stacks := make([]byte, 1<<20)
		return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("watch.startReaders"))
	}
	w, err := hub.AddWatcher(newFilter(""), getID(1), 1000)
	require.NoError(t, err)
	require.True(t, hasReaders())
	w.Close(ErrClosed)
	require.Eventually(t, func() bool { return !hasReaders() }, testTimeout, 5*time.Millisecond)
	require.Nil(t, hub.watchers)
}

// BenchmarkDeliverBatch reports the cost of one record of two writes, with 1,000 watchers of distinct prefixes.
func BenchmarkDeliverBatch(b *testing.B) {
	const watcherCount, recordCount = 1000, 150
	source := &memorySource{}
	for index := range recordCount {
		source.appendRecord(fmt.Sprintf("container/%03d1234", index*7%watcherCount), fmt.Sprintf("event/%d", index))
	}
	hub := NewHub(source, DefaultLimits)
	readers, reused := &readerGroup{hub: hub, ctx: b.Context()}, newBatch()
	for index := range watcherCount {
		hub.watchers = append(hub.watchers, &Watcher{hub: hub, selector: newSelector(newFilter(fmt.Sprintf("container/%03d", index))), ctx: b.Context()})
	}
	for b.Loop() {
		for _, w := range hub.watchers {
			w.position, w.queue, w.unsentBytes, hub.unsentBytes = ledger.TransactionID{}, nil, 0, 0
		}
		_, err := readers.deliverBatch(reused, 1, true)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*recordCount), "ns/record")
}
