package catchup

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/cosign"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// breakStreams fails each read of client's responses that starts in a later interval than its request.
func breakStreams(client Client, interval time.Duration) Client {
	get := client.Get
	client.Get = func(ctx context.Context, id ledger.NodeID, path string, header http.Header) (*http.Response, error) {
		resetTime := time.Now().Truncate(interval).Add(interval)
		response, err := get(ctx, id, path, header)
		if err != nil {
			return nil, err
		}
		body := response.Body
		response.Body = io.NopCloser(readerFunc(func(buffer []byte) (int, error) {
			if time.Now().After(resetTime) {
				return 0, io.ErrClosedPipe
			}
			return body.Read(buffer)
		}))
		return response, nil
	}
	return client
}

// runWithSimulatedClock empties the engine's pool of zstd codecs, whose channels must not leave the bubble, by two collections.
func runWithSimulatedClock(t *testing.T, test func(*testing.T)) {
	runtime.GC()
	runtime.GC()
	defer runtime.GC()
	defer runtime.GC()
	synctest.Test(t, test)
}

func (n *testNode) getRetryingOptions(peers ...Peer) Options {
	options := n.getOptions(peers...)
	options.Confirmer = &cosign.Confirmer{GetVoterIDs: func() []ledger.NodeID { return nil }, OnUnconfirmed: func(ledger.NodeID, bool) error { return nil }}
	options.WaitForPeer = func(_ int64, _ time.Duration, failureCount int) bool {
		time.Sleep(500 * time.Millisecond)
		return failureCount < 6
	}
	return options
}

func TestCopyLeavesASlowSourceWithConnectionResets(t *testing.T) {
	h := generateHistory(t, 5, 6, 1<<20, 20, 20<<10)
	for _, interval := range []time.Duration{time.Second, 4 * time.Second} {
		runWithSimulatedClock(t, func(t *testing.T) {
			source, other, node := h.newNode(t, 6), h.newNode(t, 6), h.newNode(t, 0)
			sourceLink, otherLink := newSimulatedLink(50<<10), newSimulatedLink(100<<20)
			options := node.getRetryingOptions(breakStreams(sourceLink.newClient(1, source.openSource()), interval), otherLink.newClient(2, other.openSource()))
			require.NoError(t, Run(t.Context(), options))
			node.requireEqual(source)
			require.Greater(t, otherLink.sentBytes.Load(), sourceLink.sentBytes.Load(), "the fast peer has sent more, with a reset every %v", interval)
		})
	}
}

// searchFasterPeer reports whether a session of r leaves sourceID, which sends bytesPerSecond, for candidate within a minute.
func searchFasterPeer(ctx context.Context, r *receiver, sourceID ledger.NodeID, bytesPerSecond int64, candidate Client) bool {
	s := &session{receiver: r, peer: Client{PeerID: sourceID}}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	var worker sync.WaitGroup
	defer worker.Wait()
	defer cancel()
	defer s.meter.startWait()()
	worker.Go(func() {
		for timing.SleepContext(ctx, time.Second/100) {
			s.meter.receivedBytes.Add(bytesPerSecond / 100)
		}
	})
	return s.findFasterPeer(ctx, []Client{candidate}, func(Inventory) bool { return true }) != nil
}

func TestNoBurstMakesACopyAlternateBetweenEqualLinks(t *testing.T) {
	h := generateHistory(t, 5, 1, 1<<20, 10, 100<<10)
	runWithSimulatedClock(t, func(t *testing.T) {
		peer := h.newNode(t, 1).openSource()
		for seed := range uint64(4) {
			random := rand.New(rand.NewPCG(seed, 0))
			bytesPerSecond := 70_000 + random.IntN(30_000)
			newClient := func(id ledger.NodeID, burstSeconds int) Client {
				return (&simulatedLink{limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), burstSeconds*bytesPerSecond)}).newClient(id, peer)
			}
			r, sourceRate, longBurst := newReceiver(Options{NodeID: 9}), int64(bytesPerSecond), 30+random.IntN(1000)
			require.False(t, searchFasterPeer(t.Context(), r, 1, sourceRate, newClient(2, 4+random.IntN(10))), "seed %d: a change for a short burst", seed)
			require.True(t, searchFasterPeer(t.Context(), r, 1, sourceRate, newClient(2, longBurst)), "seed %d", seed)
			require.False(t, searchFasterPeer(t.Context(), r, 2, sourceRate, newClient(1, longBurst)), "seed %d: a return to an equal source", seed)
			require.True(t, searchFasterPeer(t.Context(), r, 2, sourceRate/5, newClient(1, longBurst)), "seed %d: a return to a faster source", seed)
		}
	})
}

func TestRecordsAddNothingToTheWaitForASource(t *testing.T) {
	h := generateHistory(t, 5, 2, 1<<20, 10, 100<<10)
	for failingName, expectsWait := range map[string]bool{"frames": false, snapshot.DeltaSuffix: true} {
		runWithSimulatedClock(t, func(t *testing.T) {
			peer := newInterceptingPeer(h.newNode(t, 2).openSource(), func(name string, stream io.Reader) io.Reader {
				if !strings.HasSuffix(name, failingName) {
					return stream
				}
				return io.MultiReader(io.LimitReader(readerFunc(func(buffer []byte) (int, error) {
					time.Sleep(time.Second / 2)
					return stream.Read(buffer[:min(len(buffer), linkPacketBytes)])
				}), 20*linkPacketBytes), iotest.ErrReader(io.ErrClosedPipe))
			})
			options, actualDuration := h.newNode(t, 0).getOptions(peer), time.Duration(-1)
			options.WaitForPeer = func(_ int64, copyDuration time.Duration, _ int) bool {
				actualDuration = copyDuration
				return false
			}
			require.ErrorIs(t, Run(t.Context(), options), ErrNoSource)
			require.Equal(t, expectsWait, actualDuration != 0, "copyDuration=%v after a broken stream of %s", actualDuration, failingName)
		})
	}
}

func TestInvalidFileEndsTheRetriesAcrossBrokenConnections(t *testing.T) {
	h := generateHistory(t, 5, 1, 1<<20, 10, 100<<10)
	// Each connection carries only a part of a delta, and every part is invalid.
	peer := newInterceptingPeer(h.newNode(t, 1).openSource(), func(name string, stream io.Reader) io.Reader {
		if !strings.HasSuffix(name, snapshot.DeltaSuffix) {
			return stream
		}
		return io.LimitReader(rand.NewChaCha8([32]byte{}), 100<<10)
	})
	const maxAttemptCount = 100
	options, attemptCount := h.newNode(t, 0).getOptions(peer), 0
	options.WaitForPeer = func(_ int64, _ time.Duration, failureCount int) bool {
		attemptCount++
		return failureCount < 6 && attemptCount < maxAttemptCount
	}
	require.ErrorIs(t, Run(t.Context(), options), ErrNoSource)
	require.Less(t, attemptCount, maxAttemptCount, "attempts with an invalid file")
}

func TestDownloadThatIsDamagedAfterItsVerificationIsCopiedAgain(t *testing.T) {
	h := generateSmallHistory(t, 1, 3)
	source, node, deltaCount := h.newNode(t, 3), h.newNode(t, 1), 0
	options := node.getOptions(newInterceptingPeer(source.openSource(), func(name string, stream io.Reader) io.Reader {
		if strings.HasSuffix(name, snapshot.DeltaSuffix) {
			if deltaCount++; deltaCount == 2 {
				node.flipByte(node.listFiles("catchup/downloads", snapshot.DeltaSuffix)[0], 10)
			}
		}
		return stream
	}))
	require.NoError(t, Run(t.Context(), options))
	node.requireEqual(source)
}

func TestDeferredChunkResumesOnlyIfNoPeerSendsItWhole(t *testing.T) {
	node, peer := startDeferringNode(t)
	requestCount := 0
	breaking := breakingChunkPeer{rangePeer{peer, func() error {
		requestCount++
		return nil
	}}}
	peers := []Peer{breaking, peer}
	require.NoError(t, CopyDeferredChunk(t.Context(), node.chunks, peers, nil))
	require.Equal(t, 1, requestCount, "the breaking peer is asked only for the header")
	require.IsType(t, peer, peers[0])

	peers = []Peer{breaking, rangePeer{peer, func() error { return io.ErrClosedPipe }}}
	require.NoError(t, CopyDeferredChunk(t.Context(), node.chunks, peers, nil))
	require.IsType(t, breaking, peers[0])
}

func TestDeferredReadsLeaveASlowPeerOnceAndKeepAnEqualOne(t *testing.T) {
	const slowRate, rangeBytes, readCount = 50 << 10, 128 << 10, 10
	h := generateHistory(t, 5, 3, 4*rangeBytes, 10, 100<<10)
	for _, otherRate := range []rate.Limit{slowRate, 100 << 20} {
		runWithSimulatedClock(t, func(t *testing.T) {
			peer, slowLink, otherLink := h.newNode(t, 3).openSource(), newSimulatedLink(slowRate), newSimulatedLink(otherRate)
			peers := []Peer{slowLink.newClient(1, peer), otherLink.newClient(2, peer)}
			_, reader, err := NewPeerChunks(t.Context(), func() []Peer { return peers }).OpenChunk(2)
			require.NoError(t, err)
			for range readCount {
				_, err := reader.ReadAt(make([]byte, rangeBytes), 0)
				require.NoError(t, err)
			}
			require.EqualValues(t, 1, slowLink.sentBytes.Load()/rangeBytes, "reads from the first peer, with otherRate=%v", otherRate)
		})
	}
}
