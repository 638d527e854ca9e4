package catchup

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/store"
)

// damageOneLink leaves the other links of the file intact.
func (n *testNode) damageOneLink(path string) {
	require.NoError(n.t, vfs.Copy(n.options.FS, path, path+".copy"))
	require.NoError(n.t, n.options.FS.Rename(path+".copy", path))
	n.flipByte(path, 30)
}

func TestRepairSnapshotsCopiesOnlyWhatIsDamaged(t *testing.T) {
	// Two bases are retained.
	h := generateSmallHistory(t, 7, 2*snapshot.BaseIntervalFlushes+2)
	source := h.newNode(t, len(h.batches))
	peer := source.openSource()
	formatBasePath := func(count int) string {
		return "snapshots/" + snapshot.FormatBaseName(getFlushIndex(count*snapshot.BaseIntervalFlushes))
	}
	for _, test := range []struct{ directory, suffix, expectedStream string }{
		{"snapshots", ".manifest", ""},
		{"snapshots", ".delta", ".delta"},
		{formatBasePath(1), ".sst", "base-"},
		{formatBasePath(2), ".sst", ""},
	} {
		for _, isRemoved := range []bool{false, true} {
			node, counter := h.newNode(t, len(h.batches)), newInterceptingPeer(peer, nil)
			if path := node.listFiles(test.directory, test.suffix)[1]; isRemoved {
				require.NoError(t, node.options.FS.Remove(path))
			} else {
				node.damageOneLink(path)
			}
			node.openFiles()
			require.ErrorIs(t, node.committed.VerifySnapshotFiles(nil), store.ErrDamaged)
			require.NoError(t, RepairSnapshots(t.Context(), node.committed, node.getOptions(counter), nil))
			require.Equal(t, test.expectedStream != "", len(counter.readBytes) > 0, test)
			require.Equal(t, counter.sumReadBytes(""), counter.sumReadBytes(test.expectedStream), test)
			require.Empty(t, peer.leases)
			node.closeFiles()
			node.requireEqual(source)
		}
	}
}

func TestRepairSnapshotsFindsDamageInALinkedTable(t *testing.T) {
	h := generateSmallHistory(t, 7, 2)
	node := h.newNode(t, 2)
	node.openSource()
	node.flipByte(node.listFiles("snapshots", ".delta")[1], 30)
	require.ErrorIs(t, RepairSnapshots(t.Context(), node.committed, node.getOptions(h.newNode(t, 1).openSource()), nil), ErrNoSource)
	require.NoError(t, node.committed.GetDamage())
	require.ErrorIs(t, RepairSnapshots(t.Context(), node.committed, node.getOptions(h.newNode(t, 2).openSource()), nil), store.ErrDamaged)
	require.ErrorIs(t, node.committed.GetDamage(), store.ErrDamaged)
}

func TestRepairSnapshotsAbandonsABaseThatExpires(t *testing.T) {
	h := generateSmallHistory(t, 7, baseFlushCount+snapshot.BaseIntervalFlushes)
	node := h.newNode(t, baseFlushCount)
	require.NoError(t, node.options.FS.RemoveAll(node.getPath("snapshots", snapshot.FormatBaseName(getFlushIndex(snapshot.BaseIntervalFlushes)))))
	node.openSource()
	counter := newInterceptingPeer(h.newNode(t, baseFlushCount).openSource(), func(_ string, stream io.Reader) io.Reader {
		node.applyThrough(len(h.batches))
		return stream
	})
	require.NoError(t, RepairSnapshots(t.Context(), node.committed, node.getOptions(counter), nil))
	require.Equal(t, getFlushIndex(len(h.batches)), node.committed.GetDurableIndex())
	require.Zero(t, counter.sumReadBytes("MANIFEST"), "the last file of the base was copied")
	require.NoError(t, node.committed.VerifySnapshotFiles(nil))
}

// newBaseFailure cuts the stream of the base's file with the given ordinal, once.
func newBaseFailure(failingOrdinal int) func(string, io.Reader) io.Reader {
	ordinal := 0
	return func(name string, stream io.Reader) io.Reader {
		if strings.HasPrefix(name, "base-") {
			if ordinal++; ordinal == failingOrdinal {
				return io.LimitReader(stream, 0)
			}
		}
		return stream
	}
}

func TestBaseCopyResumesWithItsPeer(t *testing.T) {
	h := generateSmallHistory(t, 9, baseFlushCount)
	source := h.newNode(t, len(h.batches))
	peer, other := source.openSource(), newInterceptingPeer(h.newNode(t, len(h.batches)).openSource(), nil)
	complete := newInterceptingPeer(peer, nil)
	require.NoError(t, Run(t.Context(), h.newNode(t, 0).getOptions(complete)))

	for _, isRestarted := range []bool{true, false} {
		node, failing := h.newNode(t, 0), newInterceptingPeer(peer, newBaseFailure(10))
		options := node.getOptions(failing, other)
		if isRestarted {
			require.ErrorIs(t, Run(t.Context(), node.getOptions(failing)), ErrNoSource)
			options = node.getOptions(other, failing)
		} else {
			options.WaitForPeer = func(stagedBytes int64, _ time.Duration, failureCount int) bool {
				require.EqualValues(t, failing.sumReadBytes("base-")+failing.sumReadBytes(snapshot.DeltaSuffix), stagedBytes)
				return failureCount == 1
			}
		}
		require.NoError(t, Run(t.Context(), options))
		require.Empty(t, other.readBytes)
		require.Equal(t, complete.sumReadBytes("base-"), failing.sumReadBytes("base-"))
		node.requireEqual(source)
	}
}

func TestParallelRunCopiesAndVerifiesABase(t *testing.T) {
	h := generateSmallHistory(t, 10, baseFlushCount)
	source, node := h.newNode(t, len(h.batches)), h.newNode(t, 0)
	node.options.Deterministic = false
	require.NoError(t, Run(t.Context(), node.getOptions(startServer(t, NewHandler(source.openSource(), func(error) {})))))
	node.requireEqual(source)
}

func TestSpareDeltasReplaceTheCopyOfABase(t *testing.T) {
	h := generateSmallHistory(t, 11, baseFlushCount+snapshot.BaseIntervalFlushes)
	source := h.newNode(t, 0)
	source.options.SpareDeltaBytes = 24 << 10
	peer := source.openSource()
	source.applyThrough(len(h.batches))
	spareDeltas := source.listFiles("snapshots", ".delta")
	spareDeltas = spareDeltas[:len(spareDeltas)-snapshot.BaseOverlapFlushes]
	require.InDelta(t, 20, len(spareDeltas), 10)
	require.NoError(t, source.committed.VerifySnapshotFiles(nil))
	isBaseCopied := func(flushCount int) bool {
		node, counter := h.newNode(t, flushCount), newInterceptingPeer(peer, nil)
		require.NoError(t, Run(t.Context(), node.getOptions(counter)))
		node.requireEqual(source)
		return counter.sumReadBytes("base-") > 0
	}
	firstFlushCount := 2*snapshot.BaseIntervalFlushes - len(spareDeltas)
	require.False(t, isBaseCopied(firstFlushCount))
	require.True(t, isBaseCopied(firstFlushCount-1))

	// A missing one shortens the chain, and is no damage.
	require.NoError(t, source.options.FS.Remove(spareDeltas[1]))
	require.NoError(t, source.committed.VerifySnapshotFiles(nil))
	require.True(t, isBaseCopied(firstFlushCount))
	require.False(t, isBaseCopied(firstFlushCount+2))

	source.damageOneLink(spareDeltas[3])
	require.ErrorIs(t, source.committed.VerifySnapshotFiles(nil), store.ErrDamaged)
	require.NoError(t, RepairSnapshots(t.Context(), source.committed, source.getOptions(h.newNode(t, len(h.batches)).openSource()), nil))
	require.NoError(t, source.committed.VerifySnapshotFiles(nil))
}
