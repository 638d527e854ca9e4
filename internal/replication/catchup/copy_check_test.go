package catchup

import (
	"context"
	"errors"
	"io"
	"net/http"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// silentHolder is a member that is down.
type silentHolder struct{}

func (silentHolder) OpenHolding(context.Context, HoldingQuery) (io.ReadCloser, error) {
	return nil, errors.New("connection refused")
}

func startUnavailableServer(t *testing.T) Holder {
	return startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) }))
}

// newMember returns a member that has declared first.
func newMember(holder Holder, first ledger.Version) Member {
	return Member{holder, func() ledger.Version { return first }}
}

func checkRebuild(t *testing.T, check CopyCheck, last ledger.Version) error {
	return check.SurveyMembers(t.Context()).CheckRebuild(t.Context(), last)
}

// copyFixture is three open replicas of one ledger, behind HTTP.
type copyFixture struct {
	nodes   []*testNode
	holders []Member
	sealed  []ledger.ChunkName
	last    ledger.Version
}

func newCopyFixture(t *testing.T) (f copyFixture) {
	h := generateSmallHistory(t, 1, baseFlushCount)
	for range 3 {
		node := h.newNode(t, len(h.batches))
		f.nodes, f.holders = append(f.nodes, node), append(f.holders, newMember(startServer(t, NewHandler(node.openSource(), func(error) {})), 1))
	}
	f.sealed, f.last = f.nodes[0].chunks.ListSealedChunks(), f.nodes[0].chunks.GetLastSealedVersion()
	return f
}

func TestOnlyAuthenticatedBytesCountAsACopy(t *testing.T) {
	for name, damageFile := range map[string]func(*testNode, string){
		"missing": func(n *testNode, path string) { require.NoError(t, n.options.FS.Remove(path)) },
		"altered": func(n *testNode, path string) { n.flipByte(path, 1000) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newCopyFixture(t)
			var reported []error
			local := LocalHolder{f.nodes[0].chunks, func(damage error) { reported = append(reported, damage) }}
			rebuild := CopyCheck{Members: []Member{newMember(local, 1), f.holders[1]}, RequiredCount: 2, FirstAvailableVersion: 1}
			removal := CopyCheck{Members: f.holders[:1], RequiredCount: 1, FirstAvailableVersion: 1}
			require.NoError(t, errors.Join(checkRebuild(t, rebuild, f.last), removal.CheckRemoval(t.Context(), f.holders[1], f.last)))

			path := f.nodes[0].getPath("ledger", f.sealed[4].String())
			damageFile(f.nodes[0], path)
			require.ErrorIs(t, checkRebuild(t, rebuild, f.last), ErrTooFewCopies)
			require.ErrorIs(t, removal.CheckRemoval(t.Context(), f.holders[1], f.last), ErrTooFewCopies)
			require.ErrorContains(t, errors.Join(reported...), f.sealed[4].String())

			// A chunk that no member has blocks nothing, unless a silent member may have it.
			damageFile(f.nodes[1], path)
			require.NoError(t, errors.Join(checkRebuild(t, rebuild, f.last), removal.CheckRemoval(t.Context(), f.holders[1], f.last)))
			rebuild.Members = append(rebuild.Members, newMember(silentHolder{}, 1))
			require.ErrorIs(t, checkRebuild(t, rebuild, f.last), ErrTooFewCopies)
		})
	}
}

func TestRemovalKeepsAFileThatALostChunkAuthenticates(t *testing.T) {
	f := newCopyFixture(t)
	for _, node := range f.nodes[:2] {
		for _, name := range f.sealed[1:5] {
			require.NoError(t, node.options.FS.Remove(node.getPath("ledger", name.String())))
		}
	}
	require.Error(t, f.nodes[1].chunks.VerifyChunk(f.sealed[0].FirstVersion, nil))
	removal := CopyCheck{Members: f.holders[:1], RequiredCount: 1, FirstAvailableVersion: 1}
	require.NoError(t, removal.CheckRemoval(t.Context(), f.holders[1], f.last))

	f.nodes[0].flipByte(f.nodes[0].getPath("ledger", f.sealed[0].String()), 1000)
	require.ErrorIs(t, removal.CheckRemoval(t.Context(), f.holders[1], f.last), ErrTooFewCopies, "only the leaving member has an undamaged file")
}

func TestPrunedChunkCountsOnlyAfterAReadOfTheArchive(t *testing.T) {
	f := newCopyFixture(t)
	require.NoError(t, errors.Join(f.nodes[0].chunks.Prune(f.sealed[6].FirstVersion), f.nodes[1].chunks.Prune(f.sealed[2].FirstVersion)))
	for _, check := range []CopyCheck{{Members: f.holders[:2], RequiredCount: 2}, {Members: f.holders[:1], RequiredCount: 1}} {
		for _, archiveErr := range []error{nil, ledger.ErrCorrupt} {
			var verified []chunkstore.VersionRange
			check.FirstAvailableVersion, check.VerifyArchive = 1, func(_ context.Context, versions chunkstore.VersionRange) error {
				verified = append(verified, versions)
				return archiveErr
			}
			var err error
			if len(check.Members) == 1 {
				err = check.CheckRemoval(t.Context(), f.holders[1], f.last)
			} else {
				err = checkRebuild(t, check, f.last)
			}
			require.Equal(t, archiveErr != nil, errors.Is(err, ErrTooFewCopies))
			require.Equal(t, []chunkstore.VersionRange{{First: f.sealed[2].FirstVersion, Last: f.sealed[5].LastVersion}}, verified)
		}
	}
}

func TestReceiverWithAnArchiveOnlyDefersWhatItsSourceLacks(t *testing.T) {
	h, source, peer := newDeferringFixture(t)
	require.NoError(t, source.chunks.Prune(source.chunks.ListSealedChunks()[8].FirstVersion))
	// The second receiver copies from the first.
	for range 2 {
		node := h.newNode(t, 0)
		options := node.getOptions(peer)
		options.HasArchive = true
		require.NoError(t, Run(t.Context(), options))
		peer = node.openSource()
		require.GreaterOrEqual(t, node.chunks.GetLastDeferredVersion(), source.chunks.GetFirstLocalVersion()-1)
	}
}

func TestLossOfTheIncompleteMarkerPrunesNothing(t *testing.T) {
	h, source, peer := newDeferringFixture(t)
	source.chunks.SetArchivedVersion(source.chunks.GetLastSealedVersion())
	node := h.newNode(t, 0)
	options := node.getOptions(latestStartPeer{peer})
	options.HasArchive = true
	require.NoError(t, Run(t.Context(), options))
	for isIncomplete := true; isIncomplete; node.closeFiles() {
		require.NoError(t, node.options.FS.RemoveAll(node.getPath("ledger"+ledger.IncompleteMarkerSuffix)))
		node.openFiles()
		require.True(t, node.chunks.IsIncomplete(), "the deferred chunks count as pruned")
		require.NoError(t, CopyDeferredChunk(t.Context(), node.chunks, []Peer{peer}, nil))
		isIncomplete = node.chunks.IsIncomplete()
	}
	node.requireEqual(source)
}

func TestAcceptedLossRequiresTheArchivedCopyOfEveryHeldChunk(t *testing.T) {
	f := newCopyFixture(t)
	lost := f.sealed[4]
	require.NoError(t, f.nodes[0].options.FS.Remove(f.nodes[0].getPath("ledger", lost.String())))
	missingVersion := lost.FirstVersion
	check := CopyCheck{Members: []Member{f.holders[0], newMember(silentHolder{}, f.last+1)}, FirstAvailableVersion: 1, VerifyArchive: func(_ context.Context, versions chunkstore.VersionRange) error {
		if versions.First <= missingVersion && missingVersion <= versions.Last {
			return ledger.ErrCorrupt
		}
		return nil
	}}
	require.ErrorIs(t, check.SurveyMembers(t.Context()).CheckArchivedCopies(t.Context(), f.last), ErrTooFewCopies)
	check.AcceptedLossVersion = f.last
	require.NoError(t, check.SurveyMembers(t.Context()).CheckArchivedCopies(t.Context(), f.last))
	missingVersion = f.last
	require.ErrorIs(t, check.SurveyMembers(t.Context()).CheckArchivedCopies(t.Context(), f.last), ledger.ErrCorrupt)
	missingVersion, check.Members = lost.FirstVersion, f.holders[:2]
	require.ErrorIs(t, check.SurveyMembers(t.Context()).CheckArchivedCopies(t.Context(), f.last), ledger.ErrCorrupt, "a member has the chunk")
	check.Members = []Member{f.holders[0], newMember(silentHolder{}, lost.FirstVersion)}
	require.ErrorIs(t, check.SurveyMembers(t.Context()).CheckArchivedCopies(t.Context(), f.last), ledger.ErrCorrupt, "a silent member may have the chunk")
}

func TestDamagedChunkOfAPeerIsNotVerified(t *testing.T) {
	f := newCopyFixture(t)
	peers := []Peer{f.holders[0].Holder.(Peer), f.holders[1].Holder.(Peer)}
	require.True(t, HasVerifiedChunk(t.Context(), peers[:1], f.sealed[4]))
	f.nodes[0].flipByte(f.nodes[0].getPath("ledger", f.sealed[4].String()), 1000)
	require.False(t, HasVerifiedChunk(t.Context(), peers[:1], f.sealed[4]), "a damaged chunk counts")
	require.True(t, HasVerifiedChunk(t.Context(), peers, f.sealed[4]))
}

// reopenWithDeviceError makes each operation on path fail with EIO once the files are open.
func (n *testNode) reopenWithDeviceError(path string) {
	isFailing := false
	n.options.FS = errorfs.Wrap(n.options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Path == path && isFailing {
			return syscall.EIO
		}
		return nil
	}))
	n.openFiles()
	isFailing = true
}

func TestErrorIsNoProofThatAMemberLacksAChunk(t *testing.T) {
	f := newCopyFixture(t)
	staying := f.nodes[0]
	require.NoError(t, staying.options.FS.Remove(staying.getPath("ledger", f.sealed[0].String())))
	holder := staying.newNode(t, len(staying.batches))
	holder.reopenWithDeviceError(holder.getPath("ledger", f.sealed[0].String()))
	defer holder.closeFiles()
	removal := CopyCheck{Members: f.holders[:1], RequiredCount: 1, FirstAvailableVersion: 1}
	leaving := newMember(LocalHolder{Chunks: holder.chunks}, 1)
	require.ErrorIs(t, removal.CheckRemoval(t.Context(), leaving, f.last), ErrTooFewCopies, "the unreadable file may be intact")
	rebuild := CopyCheck{Members: []Member{f.holders[0], leaving}, RequiredCount: 2, FirstAvailableVersion: 1}
	require.ErrorIs(t, checkRebuild(t, rebuild, f.last), ErrTooFewCopies, "the unreadable file may be intact")

	require.ErrorIs(t, removal.CheckRemoval(t.Context(), newMember(startUnavailableServer(t), 1), f.last), ErrTooFewCopies, "status 503 counts as an empty disk")
	require.ErrorIs(t, removal.CheckRemoval(t.Context(), newMember(silentHolder{}, 1), f.last), ErrTooFewCopies, "silence counts as an empty disk")
	require.NoError(t, removal.CheckRemoval(t.Context(), newMember(silentHolder{}, f.sealed[1].FirstVersion), f.last))
}

func TestRebuildCountsTheFilesThatALostChunkAuthenticates(t *testing.T) {
	f := newCopyFixture(t)
	for _, node := range f.nodes[:2] {
		for _, name := range f.sealed[1:5] {
			require.NoError(t, node.options.FS.Remove(node.getPath("ledger", name.String())))
		}
	}
	rebuild := CopyCheck{Members: f.holders[:2], RequiredCount: 2, FirstAvailableVersion: 1}
	require.NoError(t, checkRebuild(t, rebuild, f.last))
	f.nodes[0].flipByte(f.nodes[0].getPath("ledger", f.sealed[0].String()), 1000)
	require.ErrorIs(t, checkRebuild(t, rebuild, f.last), ErrTooFewCopies, "only one member has an undamaged file")
}
