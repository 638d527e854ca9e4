package catchup

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/cosign"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// While the voters hash a base, they write one flush point per loadedFlushSeconds, and keep no spare delta.
	loadedHashSeconds, loadedFlushSeconds = 400, 4
	loadedReceiverID                      = 3
)

// loadedVoter answers a receiver as a node does, on a simulated clock.
type loadedVoter struct {
	*testNode
	hashEndsAt time.Time
	source     *Source
	hashes     *cosign.Service
	// routes is nil while the voter is stopped.
	routes atomic.Pointer[http.ServeMux]
}

func (v *loadedVoter) startServices() {
	v.openFiles()
	signer, err := ledger.NewSigner(v.genesis, v.nodeKey)
	require.NoError(v.t, err)
	v.source = NewSource(v.committed, v.chunks)
	v.hashes = cosign.NewService(cosign.Options{
		Store: v.committed, Signer: signer, OnFailure: func(error) {}, OnAgreement: func() {},
		GetVerifier: func() (*ledger.Verifier, error) { return ledger.NewVerifier(v.genesis) },
		NewThrottle: func(ctx context.Context, _ cosign.Priority) pacing.Throttle {
			return func(int) error {
				timing.SleepContext(ctx, time.Until(v.hashEndsAt))
				return ctx.Err()
			}
		},
	})
	routes := http.NewServeMux()
	routes.Handle("/", NewHandler(v.source, func(error) {}))
	routes.Handle(cosign.Path, v.hashes)
	v.routes.Store(routes)
}

func (v *loadedVoter) stopServices() {
	v.routes.Store(nil)
	v.hashes.Close()
	v.source.Close()
	synctest.Wait()
	v.closeFiles()
}

// loadedCluster has the source 1 and the only other voter 2, so each file needs the hash of voter 2.
type loadedCluster struct {
	voters           map[ledger.NodeID]*loadedVoter
	receiver         *testNode
	unconfirmedCount atomic.Int32
	cancelRun        context.CancelFunc
	runResult        chan error
}

func (c *loadedCluster) sendRequest(ctx context.Context, id ledger.NodeID, path string, _ http.Header) (*http.Response, error) {
	routes := c.voters[id].routes.Load()
	if routes == nil {
		return nil, errors.New("connection refused")
	}
	recorder := httptest.NewRecorder()
	routes.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
	return recorder.Result(), nil
}

func (c *loadedCluster) startReceiver(ctx context.Context, peerIDs ...ledger.NodeID) {
	options := Options{Store: c.receiver.options, NodeID: loadedReceiverID, RequiredIndex: getFlushIndex(baseFlushCount)}
	for _, id := range peerIDs {
		options.Peers = append(options.Peers, Client{PeerID: id, Get: c.sendRequest, StallTimeout: time.Minute})
	}
	options.Confirmer = &cosign.Confirmer{
		NodeID: loadedReceiverID, AskPeer: cosign.NewAskFunc(c.sendRequest),
		GetVoterIDs: func() []ledger.NodeID { return []ledger.NodeID{1, 2, loadedReceiverID} },
		OnUnconfirmed: func(ledger.NodeID, bool) error {
			c.unconfirmedCount.Add(1)
			return nil
		},
	}
	ctx, c.cancelRun = context.WithCancel(ctx)
	go func() { c.runResult <- Run(ctx, options) }()
}

func TestVotersConfirmEveryFileOfARebuildThatOutlastsTheirRetention(t *testing.T) {
	h := generateSmallHistory(t, 12, baseFlushCount+loadedHashSeconds/loadedFlushSeconds)
	restartTwice := func(id ledger.NodeID) func(*testing.T, *loadedCluster, int) {
		return func(_ *testing.T, c *loadedCluster, second int) {
			if second == 200 || second == 203 {
				c.voters[id].stopServices()
				c.voters[id].startServices()
			}
		}
	}
	for name, injectFault := range map[string]func(t *testing.T, c *loadedCluster, second int){
		"source restarts":          restartTwice(1),
		"hashing voter restarts":   restartTwice(2),
		"no fault":                 requirePrefetchedDeltas,
		"receiver restarts":        newReceiverOutage(200, 201),
		"voter ends its idle hash": newReceiverOutage(200, 250),
	} {
		t.Run(name, func(t *testing.T) {
			// The engine pools zstd codecs, whose channels must not leave the bubble. Two collections empty a sync.Pool.
			defer runtime.GC()
			defer runtime.GC()
			runtime.GC()
			runtime.GC()
			synctest.Test(t, func(t *testing.T) { runLoadedRebuild(t, h, injectFault) })
		})
	}
}

func requirePrefetchedDeltas(t *testing.T, c *loadedCluster, second int) {
	if second == loadedHashSeconds {
		minCount := (loadedHashSeconds - int(2*prefetchInterval/time.Second)) / loadedFlushSeconds
		require.GreaterOrEqual(t, len(c.receiver.listFiles("catchup/downloads", ".delta")), minCount, "deltas copied during the voters' hashes")
	}
}

func newReceiverOutage(stopSecond, startSecond int) func(*testing.T, *loadedCluster, int) {
	return func(t *testing.T, c *loadedCluster, second int) {
		switch second {
		case stopSecond:
			c.cancelRun()
			require.ErrorIs(t, <-c.runResult, context.Canceled)
		case startSecond:
			// The receiver looks for its source at voter 2 first.
			c.startReceiver(t.Context(), 2, 1)
		}
	}
}

func runLoadedRebuild(t *testing.T, h history, injectFault func(t *testing.T, c *loadedCluster, second int)) {
	c := &loadedCluster{voters: map[ledger.NodeID]*loadedVoter{}, receiver: h.newNode(t, 0), runResult: make(chan error, 1)}
	for _, id := range []ledger.NodeID{1, 2} {
		voter := &loadedVoter{testNode: h.attachNode(t, vfs.NewMem(), "/data"), hashEndsAt: time.Now().Add((loadedHashSeconds + 1) * time.Second)}
		// With small steps the store counts as large, so its leases and hashes outlast a restart.
		voter.options.Shape = engine.Shape{RunsPerTier: 32, StepBytes: 16 << 10, BottomRatio: 1}
		voter.startServices()
		defer voter.stopServices()
		voter.applyThrough(baseFlushCount)
		c.voters[id] = voter
		// Only the modification times tell the files of the two voters apart.
		time.Sleep(time.Millisecond)
	}
	c.startReceiver(t.Context(), 1, 2)
	// The offset keeps this goroutine's steps apart from the receiver's timers.
	time.Sleep(time.Millisecond)
	for second := 1; second <= loadedHashSeconds; second++ {
		time.Sleep(time.Second)
		for _, voter := range c.voters {
			if voter.applyThrough(baseFlushCount + second/loadedFlushSeconds); second%int(LeaseInterval/time.Second) == 0 {
				voter.source.ExpireLeases()
			}
		}
		injectFault(t, c, second)
	}
	require.NoError(t, <-c.runResult)
	require.Zero(t, c.unconfirmedCount.Load(), "files that no majority confirmed")
	for _, voter := range c.voters {
		voter.source.ExpireLeases()
		time.Sleep(LeaseInterval)
		voter.source.ExpireLeases()
		require.Empty(t, voter.source.leases, "leases after the end of the rebuild")
	}
	c.receiver.requireEqual(c.voters[1].testNode)
}
