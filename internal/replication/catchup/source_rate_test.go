package catchup

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/replication/cosign"
	"hubbard.example/ledgerkv/ledger"
)

// simulatedLink carries the responses of a source on a simulated clock.
type simulatedLink struct {
	limiter   *rate.Limiter
	sentBytes atomic.Int64
	// refusedPath, unless empty, is not served.
	refusedPath string
}

const linkPacketBytes = 4 << 10

func newSimulatedLink(bytesPerSecond rate.Limit) *simulatedLink {
	return &simulatedLink{limiter: rate.NewLimiter(bytesPerSecond, linkPacketBytes)}
}

func (l *simulatedLink) newClient(id ledger.NodeID, source *Source) Client {
	handler := NewHandler(source, func(error) {})
	return Client{PeerID: id, StallTimeout: time.Minute, Get: func(ctx context.Context, _ ledger.NodeID, path string, _ http.Header) (*http.Response, error) {
		if l.refusedPath != "" && strings.HasPrefix(path, l.refusedPath) {
			return nil, io.ErrClosedPipe
		}
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
		response := recorder.Result()
		response.Body = io.NopCloser(readerFunc(func(buffer []byte) (int, error) {
			count, err := recorder.Body.Read(buffer[:min(len(buffer), linkPacketBytes)])
			if waitErr := l.limiter.WaitN(ctx, count); waitErr != nil {
				return 0, waitErr
			}
			l.sentBytes.Add(int64(count))
			return count, err
		}))
		return response, nil
	}}
}

func TestCopyLeavesASlowSourceOnlyForAFasterOne(t *testing.T) {
	const slowRate, fastRate = 25 << 10, 100 << 20
	h := generateHistory(t, 5, 3, 1<<20, 10, 100<<10)
	// The engine pools zstd codecs, whose channels must not leave the bubble. Two collections empty a sync.Pool.
	defer runtime.GC()
	defer runtime.GC()
	runtime.GC()
	runtime.GC()
	for name, test := range map[string]struct {
		otherRate        rate.Limit
		refusedPath      string
		isReceiverSlow   bool
		expectsNewSource bool
	}{
		"slow source":               {otherRate: fastRate, expectsNewSource: true},
		"slow links":                {otherRate: 3 * slowRate},
		"slow receiver":             {otherRate: fastRate, isReceiverSlow: true},
		"fast peer without records": {otherRate: fastRate, refusedPath: framesPath},
	} {
		synctest.Test(t, func(t *testing.T) {
			source, other, node := h.newNode(t, 3), h.newNode(t, 3), h.newNode(t, 0)
			sourceLink, otherLink := newSimulatedLink(slowRate), newSimulatedLink(test.otherRate)
			otherLink.refusedPath = test.refusedPath
			options := node.getOptions(sourceLink.newClient(1, source.openSource()), otherLink.newClient(2, other.openSource()))
			options.Confirmer = &cosign.Confirmer{GetVoterIDs: func() []ledger.NodeID { return nil }, OnUnconfirmed: func(ledger.NodeID, bool) error { return nil }}
			if test.isReceiverSlow {
				sourceLink.limiter.SetLimit(rate.Inf)
				options.Throttle = func(bytes int) error {
					time.Sleep(time.Duration(bytes) * time.Second / slowRate)
					return nil
				}
			}
			require.NoError(t, Run(t.Context(), options), name)
			node.requireEqual(source)
			require.Equal(t, test.expectsNewSource, otherLink.sentBytes.Load() > sourceLink.sentBytes.Load(), "%s: the second peer has sent more", name)
		})
	}
}

func TestCopyKeepsItsProgressAcrossBrokenConnections(t *testing.T) {
	h := generateHistory(t, 5, 2, 1<<20, 40, 100<<10)
	source := h.newNode(t, 2)
	peer := source.openSource()
	complete := newInterceptingPeer(peer, nil)
	require.NoError(t, Run(t.Context(), h.newNode(t, 0).getOptions(complete)))
	for seed := range uint64(2) {
		random := rand.New(rand.NewPCG(seed, 0))
		// No connection carries a whole block, but each carries a record.
		breaking := newInterceptingPeer(peer, func(_ string, stream io.Reader) io.Reader {
			return io.MultiReader(io.LimitReader(stream, transferBytes-1-random.Int64N(transferBytes/4)), readerFunc(func(buffer []byte) (int, error) {
				if count, err := stream.Read(buffer); count == 0 {
					return 0, err
				}
				return 0, io.ErrClosedPipe
			}))
		})
		node := h.newNode(t, 0)
		options := node.getOptions(breaking)
		options.WaitForPeer = func(_ int64, _ time.Duration, failureCount int) bool { return failureCount == 1 }
		require.NoError(t, Run(t.Context(), options), "seed %d", seed)
		require.Equal(t, complete.sumReadBytes(".delta"), breaking.sumReadBytes(".delta"), "seed %d", seed)
		node.requireEqual(source)
	}
}

// breakingChunkPeer ends each stream of a chunk after one byte.
type breakingChunkPeer struct{ rangePeer }

func (p breakingChunkPeer) OpenChunk(ctx context.Context, first ledger.Version) (io.ReadCloser, error) {
	stream, err := p.Source.OpenChunk(ctx, first)
	return struct {
		io.Reader
		io.Closer
	}{io.MultiReader(io.LimitReader(stream, 1), iotest.ErrReader(io.ErrClosedPipe)), stream}, err
}

func TestDeferredChunkResumesAfterABrokenConnection(t *testing.T) {
	node, peer := startDeferringNode(t)
	rangeCount, maxRangeCount := 0, 1
	peers := []Peer{breakingChunkPeer{rangePeer{peer, func() error {
		if rangeCount++; rangeCount > maxRangeCount {
			return io.ErrClosedPipe
		}
		return nil
	}}}}
	require.ErrorIs(t, CopyDeferredChunk(t.Context(), node.chunks, peers, nil), ErrNoSource)
	require.Equal(t, 2, rangeCount, "the header, and one attempt without progress")
	for maxRangeCount = 1 << 20; node.chunks.GetLastDeferredVersion() != 0; {
		require.NoError(t, CopyDeferredChunk(t.Context(), node.chunks, peers, nil))
	}
}
