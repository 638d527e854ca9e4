package sitecopy

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

const testRoundTrip = 10 * time.Millisecond

// testNetwork connects five Coordinators in the sites of locations, in the simulated time of package synctest.
type testNetwork struct {
	nodes [6]*Coordinator
	// getQueueDelay is added to each request.
	getQueueDelay func() time.Duration
}

func newTestNetwork(hasLabels bool, growth float64) *testNetwork {
	const locations = "-aabbc"
	network := &testNetwork{getQueueDelay: func() time.Duration { return 0 }}
	for id := ledger.NodeID(1); id <= 5; id++ {
		getRoundTrip := func(peerID ledger.NodeID) time.Duration {
			if hasLabels || locations[id] == locations[peerID] {
				return testRoundTrip / 50
			}
			return testRoundTrip
		}
		options := Options{
			NodeID: id, GetMinRoundTrip: getRoundTrip, GetGrowth: func() float64 { return growth },
			ListPeerIDs: func() (ids []ledger.NodeID) {
				for peerID := ledger.NodeID(1); peerID <= 5; peerID++ {
					if peerID != id {
						ids = append(ids, peerID)
					}
				}
				return ids
			},
			Get: func(_ context.Context, peerID ledger.NodeID, path string, _ http.Header) (*http.Response, error) {
				time.Sleep(getRoundTrip(peerID) + network.getQueueDelay())
				recorder := httptest.NewRecorder()
				network.nodes[peerID].AddRoute(http.NotFoundHandler()).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
				return recorder.Result(), nil
			},
		}
		if hasLabels {
			options.Site = locations[id : id+1]
		}
		network.nodes[id] = NewCoordinator(options)
	}
	return network
}

func TestOneNodeOfASiteCopiesAcrossTheLinks(t *testing.T) {
	for _, hasLabels := range []bool{false, true} {
		for _, isStalled := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				const copyDuration = time.Minute
				nodes, start := newTestNetwork(hasLabels, 0).nodes, time.Now()
				var hasCopied atomic.Bool
				var group sync.WaitGroup
				var waits [6]time.Duration
				for _, id := range []ledger.NodeID{3, 4} {
					group.Go(func() {
						_ = nodes[id].WaitForTurn(t.Context(), func(ledger.NodeID) bool { return hasCopied.Load() }, func(ledger.NodeID) {})
						for waits[id] = time.Since(start); id == 3 && !isStalled && !hasCopied.Load(); time.Sleep(time.Second) {
							nodes[id].RecordProgress()
							hasCopied.Store(time.Since(start) >= copyDuration)
						}
					})
				}
				group.Wait()
				expected := copyDuration
				if isStalled {
					expected = progressTimeout
				}
				require.Less(t, waits[3], time.Second)
				require.InDelta(t, expected, waits[4], float64(2*time.Second), "has_labels=%t is_stalled=%t", hasLabels, isStalled)
				require.False(t, nodes[4].IsRemote(3))
				require.False(t, nodes[3].HasSeparateLinks(1, 2))
				require.True(t, nodes[3].HasSeparateLinks(2, 5))
			})
		}
	}
}

func TestQueriesCorrectALongRoundTripToASitePeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newTestNetwork(false, 0).nodes[3]
		node.options.GetMinRoundTrip = func(ledger.NodeID) time.Duration { return testRoundTrip }
		require.True(t, node.IsRemote(4))
		require.NoError(t, node.WaitForTurn(t.Context(), func(ledger.NodeID) bool { return true }, func(ledger.NodeID) {}))
		require.False(t, node.IsRemote(4))
		require.True(t, node.IsRemote(5))
	})
}

// linkWriter is a FIFO link with an unlimited queue.
type linkWriter struct {
	http.ResponseWriter
	mutex        sync.Mutex
	idleAt       time.Time
	longestDelay time.Duration
}

const linkBytesPerSecond = 20e6

func (w *linkWriter) Write(data []byte) (int, error) {
	delay := w.getQueueDelay() + time.Duration(float64(len(data))/linkBytesPerSecond*float64(time.Second))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.idleAt, w.longestDelay = time.Now().Add(delay), max(w.longestDelay, delay)
	return len(data), nil
}

func (w *linkWriter) getQueueDelay() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return max(time.Until(w.idleAt), 0)
}

func TestCopyOutpacesTheLedgerWhileProbesAreNoisy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const growth, sizeBytes = 1e6, 100 << 20
		network, random, start := newTestNetwork(false, growth), rand.New(rand.NewPCG(1, 1)), time.Now()
		network.getQueueDelay = func() time.Duration { return time.Duration(random.ExpFloat64() * float64(80*time.Millisecond)) }
		handler := network.nodes[1].PaceResponses(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, err := writer.Write(make([]byte, sizeBytes))
			require.NoError(t, err)
		}), func(*http.Request) ledger.NodeID { return 5 })
		handler.ServeHTTP(&linkWriter{}, httptest.NewRequest(http.MethodGet, "/file", nil))
		require.Greater(t, sizeBytes/time.Since(start).Seconds(), 3*growth, "the rate of the copy")
	})
}

func TestOnlyABusySourcePacesAResponseToAnotherSite(t *testing.T) {
	const writeBytes, writeCount = 512 << 10, 400
	for _, test := range []struct {
		peerID  ledger.NodeID
		growth  float64
		isPaced bool
	}{{5, 1e6, true}, {2, 1e6, false}, {5, 0, false}} {
		synctest.Test(t, func(t *testing.T) {
			network, link, start := newTestNetwork(false, test.growth), &linkWriter{}, time.Now()
			network.getQueueDelay = link.getQueueDelay
			handler := network.nodes[1].PaceResponses(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				data := make([]byte, writeBytes)
				for range writeCount {
					count, err := writer.Write(data)
					require.NoError(t, err)
					require.Equal(t, writeBytes, count)
				}
			}), func(*http.Request) ledger.NodeID { return test.peerID })
			handler.ServeHTTP(link, httptest.NewRequest(http.MethodGet, "/file", nil))
			if !test.isPaced {
				require.Zero(t, time.Since(start))
				return
			}
			require.Less(t, time.Since(start).Seconds(), writeBytes*writeCount/linkBytesPerSecond/0.8, "the duration of the transfer")
			require.Less(t, link.longestDelay, 2*testRoundTrip, "the longest queue")
		})
	}
}
