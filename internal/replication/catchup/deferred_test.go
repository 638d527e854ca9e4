package catchup

import (
	"errors"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// newDeferringFixture returns an open source with old chunks and a base.
func newDeferringFixture(t *testing.T) (h history, source *testNode, peer *Source) {
	h = generateSmallHistory(t, 1, baseFlushCount+2)
	source = h.newNode(t, len(h.batches))
	return h, source, source.openSource()
}

func (n *testNode) runDeferring(peers ...Peer) error {
	options := n.getOptions(peers...)
	options.MinChunkHolderCount = 2
	return Run(n.t.Context(), options)
}

// completeLedger requires that the open node reads the whole ledger before each copy of a chunk.
func (n *testNode) completeLedger(source *testNode, peers ...Peer) {
	expected, err := source.chunks.ReadFrames(1, math.MaxInt)
	require.NoError(n.t, err)
	n.chunks.SetArchive(NewPeerChunks(n.t.Context(), func() []Peer { return peers }))
	for n.chunks.GetLastDeferredVersion() != 0 {
		actual, err := n.chunks.ReadFrames(1, math.MaxInt)
		require.NoError(n.t, err)
		require.Equal(n.t, expected, actual)
		require.NoError(n.t, CopyDeferredChunk(n.t.Context(), n.chunks, peers, nil))
	}
}

func TestChunksAreDeferredOnlyIfEnoughPeersHaveThem(t *testing.T) {
	h, source, local := newDeferringFixture(t)
	peer := startServer(t, NewHandler(local, func(error) {}))
	first := h.newNode(t, 0)
	require.NoError(t, first.runDeferring(peer, peer))
	incomplete := first.openSource()
	require.NotZero(t, first.chunks.GetLastDeferredVersion())

	for _, other := range []Peer{incomplete, h.newNode(t, 0).openSource(), newInterceptingPeer(peer, nil)} {
		second := h.newNode(t, 0)
		require.NoError(t, second.runDeferring(other, peer))
		second.requireEqual(source)
	}
	lagging := h.newNode(t, 3)
	require.NoError(t, lagging.runDeferring(peer, peer))
	lagging.requireEqual(source)

	first.completeLedger(source, incomplete, peer)
	require.Equal(t, source.readFiles("ledger", ".chunk"), first.readFiles("ledger", ".chunk"))
	require.Empty(t, first.listFiles("", ledger.IncompleteMarkerSuffix))
}

func TestDeferredChunksSurvivePowerLossAtEveryLedgerWrite(t *testing.T) {
	h, source, peer := newDeferringFixture(t)
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var images []*vfs.MemFS
	node := h.attachNode(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isLedger := strings.HasPrefix(operation.Path, "/data/ledger")
		if isLedger && slices.Contains([]errorfs.OpKind{errorfs.OpRename, errorfs.OpRemove, errorfs.OpRemoveAll, errorfs.OpFileSync}, operation.Kind) {
			images = append(images, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(images) % 3), RNG: random}))
		}
		return nil
	})), "/data")
	require.NoError(t, node.runDeferring(peer, peer))
	node.openFiles()
	node.completeLedger(source, peer)
	node.closeFiles()
	require.Greater(t, len(images), 20)
	for _, image := range images {
		restarted := h.attachNode(t, image, "/data")
		require.NoError(t, restarted.runDeferring(peer, peer))
		restarted.openFiles()
		restarted.completeLedger(source, peer)
		restarted.closeFiles()
		restarted.requireEqual(source)
		require.Empty(t, restarted.listFiles("", ".detached"))
	}
}

func TestDeferredChunksOfAnotherHistoryAreNeverReturnedOrInstalled(t *testing.T) {
	h, source, peer := newDeferringFixture(t)
	// The forged ledger has the same chunk names, and valid checksums and hashes of its own.
	forger := h.newNode(t, 0)
	forged := forger.openSource()
	reader := source.chunks.NewRecordReader()
	defer reader.Close()
	require.NoError(t, reader.VisitBodies(2, source.chunks.GetLastID().Version, func(body []byte) error {
		var record ledger.Record
		require.NoError(t, record.DecodeBody(body))
		record.Time++
		return forger.chunks.AppendFrames(record.AppendFrame(nil))
	}))
	require.NoError(t, forger.chunks.Sync())
	require.Equal(t, source.chunks.ListSealedChunks(), forger.chunks.ListSealedChunks())

	node := h.newNode(t, 0)
	require.NoError(t, node.runDeferring(peer, peer))
	node.openSource()
	deferredVersion := node.chunks.GetLastDeferredVersion()
	require.ErrorIs(t, CopyDeferredChunk(t.Context(), node.chunks, []Peer{forged}, nil), ErrNoSource)
	require.Equal(t, deferredVersion, node.chunks.GetLastDeferredVersion())
	node.chunks.SetArchive(NewPeerChunks(t.Context(), func() []Peer { return []Peer{forged, peer} }))
	_, err := node.chunks.ReadFrames(deferredVersion, 1)
	require.ErrorIs(t, err, cluster.ErrUnavailable)
	_, err = node.chunks.ReadFrames(deferredVersion, 1)
	require.NoError(t, err, "the next read asks the other peer")
	require.NoError(t, CopyDeferredChunk(t.Context(), node.chunks, []Peer{forged, peer}, nil))
}

// newHashForgingHandler answers each request for leaf hashes with zeros.
func newHashForgingHandler(handler http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", handler)
	mux.HandleFunc(leafHashesPath, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(make([]byte, ledger.BlockVersions*len(ledger.Hash{})))
	})
	return mux
}

func TestDeferredReadTransfersOnlyTheRecordsOfItsOwnChunk(t *testing.T) {
	h, source, local := newDeferringFixture(t)
	handler := NewHandler(local, func(error) {})
	earlierRelease := http.NewServeMux()
	earlierRelease.Handle("/", handler)
	earlierRelease.Handle(leafHashesPath, http.NotFoundHandler())
	const version = 2
	own, _ := source.chunks.FindSealedChunk(version)
	expected, err := source.chunks.ReadFrames(version, 1)
	require.NoError(t, err)

	readThrough := func(handler http.Handler) (otherRangeCount int64, _ error) {
		var count atomic.Int64
		peer := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			parameters := query{Values: request.URL.Query()}
			name, _ := source.chunks.FindSealedChunk(ledger.Version(parameters.parseNumber("version")))
			if name != own && parameters.Get("offset") == strconv.Itoa(ledger.GetChunkHeaderSize(name.FirstVersion)) {
				count.Add(1)
			}
			handler.ServeHTTP(writer, request)
		}))
		node := h.newNode(t, 0)
		require.NoError(t, node.runDeferring(local, local))
		node.openSource()
		node.chunks.SetArchive(NewPeerChunks(t.Context(), func() []Peer { return []Peer{peer} }))
		actual, err := node.chunks.ReadFrames(version, 1)
		if err == nil {
			require.Equal(t, expected, actual)
		}
		return count.Load(), err
	}
	otherRangeCount, err := readThrough(handler)
	require.NoError(t, err)
	require.Zero(t, otherRangeCount, "reads of the frames of other chunks")
	otherRangeCount, err = readThrough(earlierRelease)
	require.NoError(t, err)
	require.NotZero(t, otherRangeCount)
	_, err = readThrough(newHashForgingHandler(handler))
	require.ErrorContains(t, err, "Merkle tree")
}

func TestSourceLearnsOfDamageInAFileThatItSentUnverified(t *testing.T) {
	h, source, local := newDeferringFixture(t)
	var isReported atomic.Bool
	peer := startServer(t, NewHandler(local, func(err error) { isReported.CompareAndSwap(false, errors.Is(err, store.ErrDamaged)) }))
	inventory, err := local.GetInventory(t.Context(), 9)
	require.NoError(t, err)
	source.flipByte(source.getPath("snapshots", inventory.BaseFiles[slices.IndexFunc(inventory.BaseFiles, func(file File) bool { return strings.HasSuffix(file.Name, ".sst") })].Name), 10)
	require.ErrorIs(t, Run(t.Context(), h.newNode(t, 0).getOptions(peer)), ErrNoSource)
	require.True(t, isReported.Load())
}
