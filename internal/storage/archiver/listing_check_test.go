package archiver

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// nonconformingBucket fails the listing that starts after the description, which only checkListings requests.
type nonconformingBucket struct{ objectstore.Bucket }

func (b nonconformingBucket) ListObjects(ctx context.Context, directory, startAfter string, limit int) ([]objectstore.Object, error) {
	if strings.HasSuffix(startAfter, archive.DescriptionName) {
		return nil, objectstore.ErrNonconformingListing
	}
	return b.Bucket.ListObjects(ctx, directory, startAfter, limit)
}

func TestBucketWithNonconformingListingsNeverHoldsTheOnlyCopy(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(6)
	node := c.nodes[0]
	node.options.Endpoint, node.options.Bucket = "http://s3.invalid", nonconformingBucket{c.bucket}
	node.restartArchiver()
	node.archiveAndPrune()
	require.Equal(t, ledger.Version(1), node.Chunks.GetFirstLocalVersion(), "the node prunes")
	status := node.GetStatus()
	require.NotZero(t, status.RestorableVersion, "the uploads stop")
	require.Len(t, status.Alarms, 1)
	require.Contains(t, status.Alarms[0], "versioning or Object Lock")
	require.False(t, node.MayReplaceLocalCopies())
	versions := chunkstore.VersionRange{First: 1, Last: node.Chunks.ListSealedChunks()[0].LastVersion}
	require.NoError(t, node.VerifyVersions(t.Context(), node.Replica, versions, nil), "a removal cannot check the archive")

	node.options.Bucket = c.bucket
	node.restartArchiver()
	node.archiveAndPrune()
	require.Greater(t, node.Chunks.GetFirstLocalVersion(), ledger.Version(1))
}
