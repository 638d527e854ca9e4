package session

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
)

// drawEntry returns content of which compression saves about an eighth, as it does of handoffs with random values.
func drawEntry(random *rand.Rand, sizeBytes int) []byte {
	content := drawContent(random, sizeBytes, false)
	clear(content[:sizeBytes*14/100])
	return content
}

// sendMessage returns the bytes that message takes in the stream.
func (s *testSession) sendMessage(t testing.TB, message Message) int {
	startBytes := s.receiver.GetReceivedBytes()
	require.True(t, s.sender.Enqueue(cluster.DataStream, message))
	s.deliverAll(t)
	require.True(t, bytes.Equal(slices.Concat(message.Head, message.Tail), s.received[len(s.received)-1]), "the received message")
	return int(s.receiver.GetReceivedBytes() - startBytes)
}

func TestEntryIsCompressedOnceForAllPeers(t *testing.T) {
	var cache fragmentCache
	entry := drawContent(rand.New(rand.NewPCG(1, 0)), 7000, true)
	for peerIndex := range 4 {
		s := newTestSession(10*time.Millisecond, false)
		s.sender.compressor.cache = &cache
		require.Less(t, s.sendMessage(t, Message{Head: bytes.Repeat([]byte{byte(peerIndex)}, 100+peerIndex), Tail: entry}), len(entry)/2)
	}
	require.Equal(t, 1, cache.missCount, "the number of compressions")
}

func TestSmallSavingIsTakenOnlyWhereBandwidthMayBeScarce(t *testing.T) {
	const entryBytes, entryCount = 7000, 200
	for name, test := range map[string]struct {
		roundTrip                             time.Duration
		wasSaturated, isBacklog, isCompressed bool
	}{
		"short link":           {roundTrip: 2 * time.Millisecond},
		"short saturated link": {roundTrip: 2 * time.Millisecond, wasSaturated: true, isCompressed: true},
		"catch-up":             {roundTrip: 2 * time.Millisecond, isBacklog: true, isCompressed: true},
		"long link":            {roundTrip: 10 * time.Millisecond, isCompressed: true},
	} {
		random, s := rand.New(rand.NewPCG(1, 0)), newTestSession(test.roundTrip, false)
		var cache fragmentCache
		meter, sentBytes := &s.sender.options.Meter.Meter, 0
		if test.wasSaturated {
			saturateMeter(meter, time.Now().Add(-time.Minute))
		}
		// The mode is fixed, since a pause of this test would look like a saturated link.
		mode, subject := selectCompressionMode(meter.GetEstimate(time.Now())), compressor{cache: &cache}
		for range entryCount {
			frames := []frame{{payload: Message{Tail: drawEntry(random, entryBytes)}}}
			if test.isBacklog {
				frames[0].payload = Message{Head: frames[0].payload.Tail}
			}
			subject.compressFrames(frames, mode, func() {})
			sentBytes += frames[0].payload.GetSizeBytes()
		}
		require.Equal(t, test.isCompressed, sentBytes < entryCount*entryBytes*9/10, "whether the entries are compressed: %s", name)
		if !test.isCompressed {
			require.Less(t, cache.missCount, entryCount/10, "the attempts: %s", name)
		}
	}
}

// saturateMeter delivers 1 MB within 1 s from startAt.
func saturateMeter(meter *linkmeter.Meter, startAt time.Time) {
	const stepCount, stepBytes = 10, 100_000
	meter.RecordQueued(linkmeter.Data, stepCount*stepBytes, startAt)
	meter.RecordSent(linkmeter.Data, stepCount*stepBytes, startAt)
	for step := 1; step <= stepCount; step++ {
		meter.RecordAcknowledgement(linkmeter.Data, uint64(step*stepBytes), true, startAt.Add(time.Duration(step)*time.Second/stepCount))
	}
}

// Each goroutine reuses one buffer for contents of equal size, of which there are more than the cache holds.
func TestCachedFragmentsExpandToTheirOwnContent(t *testing.T) {
	var cache fragmentCache
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			content, expanded := make([]byte, 2000), make([]byte, 2000)
			for range 300 {
				content[len(content)-1] = byte(random.IntN(2 * cachedFragmentCount))
				_, err := expandFragment(expanded, cache.compressOnce(content, len(content)))
				if err != nil || !bytes.Equal(content, expanded) {
					t.Errorf("the cache returned another fragment: seed=%d error=%v", seed, err)
					return
				}
			}
		})
	}
	group.Wait()
}

// BenchmarkEntryToFourPeers times the leader's side of one entry.
func BenchmarkEntryToFourPeers(b *testing.B) {
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 10 * time.Millisecond} {
		b.Run(fmt.Sprint(roundTrip), func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 0))
			var sessions []*testSession
			var entries [][]byte
			for range 4 {
				sessions = append(sessions, newTestSession(roundTrip, false))
			}
			for range 100 {
				entries = append(entries, drawEntry(random, 7000))
			}
			head := drawContent(random, 100, false)
			for index := 0; b.Loop(); index++ {
				for _, s := range sessions {
					s.sender.Enqueue(cluster.DataStream, Message{Head: head, Tail: entries[index%len(entries)]})
					s.writeBatches(b)
					s.connection.Reset()
					_, _ = s.sender.Acknowledge(s.sender.endOffset)
				}
			}
		})
	}
}
