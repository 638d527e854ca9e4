package archiver

import (
	"context"
	"errors"
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

func TestSnapshotUploadContinuesAcrossRestarts(t *testing.T) {
	for _, isSuperseded := range []bool{false, true} {
		c := newTestCluster(t, 1<<20, 600)
		node := c.nodes[0]
		c.commitSnapshots(6)
		expectedVersion := node.Chunks.GetLastID().Version
		var newest archive.Snapshot
		for restartCount := 0; newest.GetVersion() == 0; restartCount++ {
			require.Less(t, restartCount, 20)
			// Each session ends within its second file, and the ledger grows by two files meanwhile.
			ctx, cancel := context.WithCancel(t.Context())
			restarted := newSnapshotter(ctx, node.session)
			restarted.throttle = func(int) error {
				if pending := node.readPendingUpload(); isUploaded(pending.Staged.Files[restartCount]) {
					cancel()
				}
				return ctx.Err()
			}
			_, err := restarted.archiveSnapshotIfDue(ctx)
			require.ErrorIs(t, err, ctx.Err())
			cancel()
			c.commitSnapshots(2)
			newest, err = restarted.readNewestSnapshot(t.Context())
			require.NoError(t, err)
			if isSuperseded && restartCount == 2 {
				c.liveIDs, expectedVersion = c.liveIDs[1:], node.Chunks.GetLastID().Version
				restarted.deleteClaimsExcept(t.Context(), "")
				require.NoError(t, c.nodes[1].archiveSnapshot())
			}
		}
		require.Equal(t, expectedVersion, newest.GetVersion())
		require.NoError(t, node.archive.DownloadSnapshot(t.Context(), newest, vfs.NewMem(), "/files", nil))
		require.Nil(t, node.readPendingUpload())
	}
}

func TestResumedUploadNeedsNoSecondSignature(t *testing.T) {
	c := newTestCluster(t, 1<<20, 600)
	node := c.nodes[0]
	c.commitSnapshots(6)
	ctx, cancel := context.WithCancel(t.Context())
	interrupted, collectStatement := newSnapshotter(ctx, node.session), node.CollectStatement
	node.CollectStatement = func(ctx context.Context, index cluster.LogIndex, holderID ledger.NodeID) ([]byte, error) {
		defer cancel()
		return collectStatement(ctx, index, holderID)
	}
	interrupted.throttle = func(int) error {
		<-ctx.Done()
		return ctx.Err()
	}
	_, err := interrupted.archiveSnapshotIfDue(ctx)
	require.ErrorIs(t, err, context.Canceled)

	node.CollectStatement = func(context.Context, cluster.LogIndex, ledger.NodeID) ([]byte, error) {
		return nil, errors.New("the voters no longer have that state")
	}
	restarted := newSnapshotter(t.Context(), node.session)
	_, err = restarted.archiveSnapshotIfDue(t.Context())
	require.NoError(t, err)
	newest, err := restarted.readNewestSnapshot(t.Context())
	require.NoError(t, err)
	require.NotEmpty(t, newest.Statement)
}

func TestCanceledUploadFreesItsFilesAndIsRepeated(t *testing.T) {
	c := newTestCluster(t, 1<<20, 600)
	node := c.nodes[0]
	c.commitSnapshots(6)
	canceled := newSnapshotter(t.Context(), node.session)
	canceled.throttle = func(int) error {
		node.CancelSnapshotUpload()
		return nil
	}
	_, err := canceled.archiveSnapshotIfDue(t.Context())
	require.ErrorIs(t, err, context.Canceled)
	_, err = node.options.FS.Stat(node.getStagedPath(""))
	require.ErrorIs(t, err, fs.ErrNotExist)

	require.NoError(t, node.archiveSnapshot())
	newest, err := canceled.readNewestSnapshot(t.Context())
	require.NoError(t, err)
	require.NoError(t, node.archive.DownloadSnapshot(t.Context(), newest, vfs.NewMem(), "/files", nil))
	require.Equal(t, node.Chunks.GetLastID().Version, newest.GetVersion())
}
