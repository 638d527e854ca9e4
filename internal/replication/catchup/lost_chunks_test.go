package catchup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

func TestNewReplicaWithoutAnArchiveSkipsTheChunksThatNoPeerHas(t *testing.T) {
	for _, lostIndexes := range [][]int{{0}, {4}, {4, 5}, {1, 8}} {
		h, source, peer := newDeferringFixture(t)
		sealed := source.chunks.ListSealedChunks()
		for _, index := range lostIndexes {
			require.NoError(t, source.options.FS.Remove(source.getPath("ledger", sealed[index].String())))
		}
		node := h.newNode(t, 0)
		require.NoError(t, Run(t.Context(), node.getOptions(peer, peer)), "lost chunks %v", lostIndexes)
		node.openFiles()
		require.Equal(t, source.committed.GetPosition(), node.committed.GetPosition())
		require.Equal(t, source.readFiles("ledger", ".chunk"), node.readFiles("ledger", ".chunk"))
		node.closeFiles()
	}
}

func TestChunkIsNotSkippedWhileASilentPeerIsAwaited(t *testing.T) {
	h, source, peer := newDeferringFixture(t)
	require.NoError(t, source.options.FS.Remove(source.getPath("ledger", source.chunks.ListSealedChunks()[4].String())))
	silent := Client{PeerID: 2, StallTimeout: time.Minute, Get: func(context.Context, ledger.NodeID, string, http.Header) (*http.Response, error) {
		return nil, errors.New("connection refused")
	}}
	node := h.newNode(t, 0)
	require.ErrorIs(t, Run(t.Context(), node.getOptions(peer, silent)), ErrNoSource, "the silent peer may have the chunk")
	require.NoError(t, Run(t.Context(), node.getOptions(peer)))
}

func TestNewReplicaSkipsNoDamagedChunk(t *testing.T) {
	h, source, peer := newDeferringFixture(t)
	source.flipByte(source.getPath("ledger", source.chunks.ListSealedChunks()[4].String()), 1000)
	node := h.newNode(t, 0)
	require.NoError(t, Run(t.Context(), node.getOptions(peer)))
	node.openSource()
	require.Equal(t, source.readFiles("ledger", ""), node.readFiles("ledger", ""), "the damaged file has intact records")
}

func TestCopyHasThePeersFilesBesideAnyLostOrDamagedChunks(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		h, source, peer := newDeferringFixture(t)
		node := h.newNode(t, []int{0, 0, 3}[seed%3])
		sealed := source.chunks.ListSealedChunks()
		// The oldest chunks are left to the node with records of its own.
		for _, index := range random.Perm(len(sealed) - 4)[:1+random.IntN(3)] {
			if path := source.getPath("ledger", sealed[4+index].String()); seed%2 == 0 {
				require.NoError(t, source.options.FS.Remove(path))
			} else {
				source.flipByte(path, 1000)
			}
		}
		version, _, _ := source.committed.GetDurableRoot()
		if _, err := source.chunks.GetRootHash(version); err != nil {
			continue // The peer itself would not open again.
		}
		require.NoError(t, Run(t.Context(), node.getOptions(peer)), "seed %d", seed)
		node.openSource()
		require.Equal(t, source.committed.GetPosition(), node.committed.GetPosition(), "seed %d", seed)
		require.Equal(t, source.readFiles("ledger", ""), node.readFiles("ledger", ""), "seed %d", seed)
	}
}

func TestCopyOfAVoterDoesNotSkipItsOwnLastRecords(t *testing.T) {
	h, source, peer := newDeferringFixture(t)
	node := h.newNode(t, 5)
	node.openFiles()
	require.False(t, node.chunks.IsOpenChunkEmpty())
	name, _ := source.chunks.FindSealedChunk(node.chunks.GetLastID().Version + 1)
	require.Equal(t, node.chunks.GetLastSealedVersion()+1, name.FirstVersion)
	node.closeFiles()
	require.NoError(t, source.options.FS.Remove(source.getPath("ledger", name.String())))
	require.ErrorIs(t, Run(t.Context(), node.getOptions(peer)), ErrNoSource, "the last copy of some records is quarantined")
}

func TestLostChunkDoesNotPreventTheRepairOfOthers(t *testing.T) {
	h, intact, _ := newDeferringFixture(t)
	sealed := intact.chunks.ListSealedChunks()
	for lostIndex := 1; lostIndex < len(sealed)-4; lostIndex++ {
		source, node := h.newNode(t, len(h.batches)), h.newNode(t, len(h.batches))
		require.NoError(t, source.options.FS.Remove(source.getPath("ledger", sealed[lostIndex].String())))
		for _, name := range sealed[lostIndex : lostIndex+3] {
			require.NoError(t, node.options.FS.Remove(node.getPath("ledger", name.String())))
		}
		node.flipByte(node.getPath("ledger", sealed[lostIndex-1].String()), 1000)
		sources := ChunkSources{Peers: []Peer{source.openSource()}}
		node.openSource()
		for _, name := range node.chunks.ListSealedChunks()[lostIndex-1:][:2] {
			if err := RepairChunk(t.Context(), node.chunks, &chunkstore.DamageError{FileName: name.String()}, sources, nil); err != nil {
				require.ErrorIs(t, err, ErrNoSource)
			}
		}
		require.Equal(t, source.readFiles("ledger", ""), node.readFiles("ledger", ""), "files beside lost chunk %d", lostIndex)
	}
}

// fixedHolder answers every query with holding.
type fixedHolder struct {
	Peer
	holding chunkstore.Holding
}

func (h fixedHolder) OpenHolding(_ context.Context, query HoldingQuery) (io.ReadCloser, error) {
	h.holding.LastExaminedVersion = query.Versions.Last
	encoding, err := json.Marshal(h.holding)
	return newMemoryStream(encoding), err
}

func TestOnlyVersionsThatEveryPeerReportsAbsentAreSkipped(t *testing.T) {
	lacking := fixedHolder{holding: chunkstore.Holding{FirstVersion: 1, LastVersion: 100, MissingStartVersion: 10, ChunkEndVersion: 49}}
	for name, test := range map[string]struct {
		holding  chunkstore.Holding
		expected chunkstore.VersionRange
	}{
		"shorter run": {chunkstore.Holding{FirstVersion: 1, MissingStartVersion: 20, ChunkEndVersion: 29}, chunkstore.VersionRange{First: 20, Last: 29}},
		"deferred":    {chunkstore.Holding{FirstVersion: 40, IsDeferred: true}, chunkstore.VersionRange{First: 10, Last: 39}},
		"pruned":      {holding: chunkstore.Holding{FirstVersion: 40}},
		"unsealed":    {holding: chunkstore.Holding{FirstVersion: 1, Verified: []chunkstore.VersionRange{{First: 20, Last: 25}}}},
		"detached":    {holding: chunkstore.Holding{FirstVersion: 60, IsDeferred: true, Detached: []chunkstore.VersionRange{{First: 30, Last: 39}}}},

		"possibly detached": {holding: chunkstore.Holding{FirstVersion: 60, IsDeferred: true, PossiblyDetached: []chunkstore.VersionRange{{First: 30, Last: 39}}}},
	} {
		test.holding.LastVersion = cmp.Or(test.holding.LastVersion, 100)
		found, err := FileSources{Peers: []Peer{lacking, fixedHolder{holding: test.holding}}}.findFileHolders(t.Context(), 20)
		require.Empty(t, found.peers, name)
		if test.expected.First == 0 {
			require.ErrorIs(t, err, ErrNoSource, "a copy may exist: %s", name)
		} else {
			require.NoError(t, err, name)
			require.Equal(t, test.expected, found.missing, name)
		}
	}
}

// newHolderClient is member id, which answers with holding or, if that is nil, has no open replica and lacks every chunk.
func newHolderClient(t *testing.T, id ledger.NodeID, holding *chunkstore.Holding) Client {
	return generateSmallHistory(t, 1, 1).newNode(t, 0).newHolderClient(id, holding)
}

// newHolderClient is member id, which answers with holding or, if that is nil, only from the file names of the closed node.
func (n *testNode) newHolderClient(id ledger.NodeID, holding *chunkstore.Holding) Client {
	absence := NewAbsenceHandler(n.options.FS, n.getPath("ledger"), n.genesis)
	return Client{PeerID: id, StallTimeout: time.Minute, Get: func(ctx context.Context, _ ledger.NodeID, path string, _ http.Header) (*http.Response, error) {
		response, request := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil)
		switch {
		case request.URL.Path == AbsencePath:
			absence.ServeHTTP(response, request)
		case holding == nil:
			response.WriteHeader(http.StatusServiceUnavailable)
		default:
			NewHandler(fixedHolder{holding: *holding}, nil).ServeHTTP(response, request)
		}
		return response.Result(), nil
	}}
}

func TestTwoCopiesThatEndBeforeALostChunkDoNotWaitForEachOther(t *testing.T) {
	h, intact, intactPeer := newDeferringFixture(t)
	sealed := intact.chunks.ListSealedChunks()
	for lostIndex := 1; lostIndex < 9; lostIndex++ {
		source, first, second := h.newNode(t, len(h.batches)), h.newNode(t, 0), h.newNode(t, 0)
		require.NoError(t, source.options.FS.Remove(source.getPath("ledger", sealed[lostIndex].String())))
		peer := source.openSource()
		for _, node := range []*testNode{first, second} {
			// A stream of frames ends at the last record that the peer can authenticate, within an unsealed chunk.
			node.openFiles()
			require.NoError(t, (&session{receiver: &receiver{chunks: node.chunks}}).fetchFrames(t.Context(), intactPeer, 2, sealed[lostIndex-1].LastVersion-1))
			require.NoError(t, node.chunks.Sync())
			require.False(t, node.chunks.IsOpenChunkEmpty())
			node.closeFiles()
		}
		runBeside := func(node, closed *testNode) error {
			options := node.getOptions(peer, closed.newHolderClient(2, nil))
			options.IsReplaced = func(ledger.NodeID) bool { return false }
			return Run(t.Context(), options)
		}
		require.ErrorIs(t, runBeside(first, second), ErrNoSource, "the open chunk of the second node may hold lost chunk %d", lostIndex)
		require.NoError(t, runBeside(second, first), "the copies wait for each other beside lost chunk %d", lostIndex)
		require.NoError(t, runBeside(first, second), "lost chunk %d", lostIndex)
		for _, node := range []*testNode{first, second} {
			require.Equal(t, source.readFiles("ledger", ".chunk"), node.readFiles("ledger", ".chunk"), "lost chunk %d", lostIndex)
		}
	}
}

func TestOnlyAnUndamagedFileIsCopiedBesideAClosedHolder(t *testing.T) {
	closed := generateSmallHistory(t, 1, 10).newNode(t, 10).newHolderClient(2, nil)
	versions := []chunkstore.VersionRange{{First: 20, Last: 49}}
	for name, test := range map[string]struct {
		holding              chunkstore.Holding
		isReplaced, mustWait bool
	}{
		"authenticated file": {holding: chunkstore.Holding{Verified: versions}},
		"replaced member":    {holding: chunkstore.Holding{Verified: versions}, isReplaced: true, mustWait: true},
		"well-formed file":   {holding: chunkstore.Holding{WellFormed: versions}},
		"damaged file":       {mustWait: true},
		"missing file":       {holding: chunkstore.Holding{MissingStartVersion: 20}, mustWait: true},
	} {
		test.holding.FirstVersion, test.holding.LastVersion, test.holding.ChunkEndVersion = 1, 100, 49
		sources := FileSources{
			Peers: []Peer{closed, fixedHolder{holding: test.holding}}, IsReplaced: func(id ledger.NodeID) bool { return id == 2 && test.isReplaced },
		}
		found, err := sources.findFileHolders(t.Context(), 20)
		if test.mustWait {
			require.ErrorIs(t, err, ErrNoSource, "the closed replica may have a better file: %s", name)
		} else {
			require.NoError(t, err, name)
			require.Equal(t, sources.Peers[1:], found.peers, name)
		}
	}
}

func TestCopyGivesUpNothingOfTheReplacedMember(t *testing.T) {
	lacking := &chunkstore.Holding{FirstVersion: 1, LastVersion: 100, MissingStartVersion: 10, ChunkEndVersion: 49}
	damaged := &chunkstore.Holding{FirstVersion: 1, LastVersion: 100, ChunkEndVersion: 49}
	unreadable := &chunkstore.Holding{FirstVersion: 1, LastVersion: 100, ChunkEndVersion: 49, Unreadable: []chunkstore.VersionRange{{First: 20, Last: 49}}}
	lagging := &chunkstore.Holding{FirstVersion: 1, LastVersion: 9}
	for name, test := range map[string]struct {
		other, replaced *chunkstore.Holding
		holderIDs       []ledger.NodeID
		mustWait        bool
	}{
		"closed peer":             {replaced: lacking},
		"lagging peer":            {other: lagging, replaced: lacking},
		"closed replaced member":  {other: lacking, mustWait: true},
		"lagging replaced member": {other: lacking, replaced: lagging, mustWait: true},
		"two damaged files":       {other: damaged, replaced: damaged, holderIDs: []ledger.NodeID{2}},
		"one damaged file":        {other: damaged, replaced: lacking, holderIDs: []ledger.NodeID{1}},
		"unreadable file":         {other: unreadable, replaced: damaged, mustWait: true},
	} {
		sources := FileSources{
			Peers: []Peer{newHolderClient(t, 1, test.other), newHolderClient(t, 2, test.replaced)}, IsReplaced: func(id ledger.NodeID) bool { return id == 2 },
		}
		found, err := sources.findFileHolders(t.Context(), 20)
		require.Equal(t, test.mustWait, errors.Is(err, ErrNoSource), "wait beside a %s: %v", name, err)
		var holderIDs []ledger.NodeID
		for _, peer := range found.peers {
			holderIDs = append(holderIDs, peer.(Client).PeerID)
		}
		require.Equal(t, test.holderIDs, holderIDs, "sources beside %s", name)
	}
}

// copyChunksAcrossGaps returns the first error of a deferred copy without an archive.
func (n *testNode) copyChunksAcrossGaps(peers ...Peer) (err error) {
	n.chunks.SetArchive(NewPeerChunks(n.t.Context(), func() []Peer { return peers }))
	for err == nil && n.chunks.IsIncomplete() {
		if CopyDeferredChunk(n.t.Context(), n.chunks, peers, nil) != nil {
			err = CopyDeferredChunkBeforeGap(n.t.Context(), n.chunks, 1, FileSources{Peers: peers}, nil)
		}
	}
	return err
}

func TestDeferredCopySkipsTheChunksThatNoPeerHas(t *testing.T) {
	for _, lostIndexes := range [][]int{{0}, {1}, {4, 5}, {0, 2, 8}, {5, 6, 7}} {
		h, source, peer := newDeferringFixture(t)
		sealed := source.chunks.ListSealedChunks()
		for _, index := range lostIndexes {
			require.NoError(t, source.options.FS.Remove(source.getPath("ledger", sealed[index].String())))
		}
		node := h.newNode(t, 0)
		require.NoError(t, node.runDeferring(peer, peer))
		node.openSource()
		require.NoError(t, node.copyChunksAcrossGaps(peer, peer), "lost chunks %v", lostIndexes)
		require.Equal(t, source.readFiles("ledger", ".chunk"), node.readFiles("ledger", ".chunk"))

		intact := h.newNode(t, len(h.batches))
		sources := ChunkSources{Peers: []Peer{intact.openSource()}}
		missing, err := node.chunks.ListMissingChunks()
		require.NoError(t, err)
		for _, damage := range missing {
			require.NoError(t, RepairChunk(t.Context(), node.chunks, damage, sources, nil))
		}
		require.Equal(t, intact.readFiles("ledger", ".chunk"), node.readFiles("ledger", ".chunk"), "a copy that appears later fills the gaps")
	}
}

func TestDeferredCopySkipsNoChunkThatAPeerMayHave(t *testing.T) {
	h, source, peer := newDeferringFixture(t)
	name := source.chunks.ListSealedChunks()[4]
	node := h.newNode(t, 0)
	require.NoError(t, node.runDeferring(peer, peer))
	node.openSource()
	require.NoError(t, source.options.FS.Remove(source.getPath("ledger", name.String())))
	silent := Client{PeerID: 2, StallTimeout: time.Minute, Get: func(context.Context, ledger.NodeID, string, http.Header) (*http.Response, error) {
		return nil, errors.New("connection refused")
	}}
	require.ErrorIs(t, node.copyChunksAcrossGaps(peer, silent), ErrNoSource, "the silent peer may have the chunk")
	require.Equal(t, name.LastVersion, node.chunks.GetLastDeferredVersion())
}

func TestDeferredCopyTakesADamagedFileAsItIs(t *testing.T) {
	for index := range 8 {
		h, source, peer := newDeferringFixture(t)
		node := h.newNode(t, 0)
		require.NoError(t, node.runDeferring(peer, peer))
		node.openSource()
		source.flipByte(source.getPath("ledger", source.chunks.ListSealedChunks()[index].String()), 1000)
		require.NoError(t, node.copyChunksAcrossGaps(peer), "damaged chunk %d", index)
		require.Equal(t, source.readFiles("ledger", ".chunk"), node.readFiles("ledger", ".chunk"), "a damaged file became a gap")
	}
}
