package archiver

import (
	"context"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// mergingBucket returns staleObjects for its first listing of increments, as a directory does whose names were read before a merge.
type mergingBucket struct {
	objectstore.Bucket
	staleObjects []objectstore.Object
}

func (b *mergingBucket) ListObjects(ctx context.Context, directory, startAfter string, limit int) ([]objectstore.Object, error) {
	objects := b.staleObjects
	if objects == nil || path.Base(directory) != archive.IncrementDirectory {
		return b.Bucket.ListObjects(ctx, directory, startAfter, limit)
	}
	b.staleObjects = nil
	return slices.DeleteFunc(objects, func(object objectstore.Object) bool {
		return object.IsDeleted && !objectstore.RequiresCompleteListing(ctx)
	}), nil
}

// newMergingArchive returns an archive whose first listing lacks the newest increment, and the version that this increment replaced.
func newMergingArchive(t *testing.T) (*testCluster, *archive.Archive, ledger.Version) {
	c := newTestCluster(t, 8<<20, 100)
	node, bucket := c.nodes[0], &mergingBucket{Bucket: c.bucket.Bucket}
	c.commitSigned(2000)
	require.NoError(t, node.archiveRecordsAtLag(testMaxLag))
	for range archive.MaxChainLength {
		before, signedVersion := c.listIncrements(), node.GetCheckpointVersion()
		c.commitSigned(1)
		require.NoError(t, node.archiveRecordsAtLag(testMaxLag))
		if after := c.listIncrements(); len(after) < len(before) {
			for _, stored := range before {
				object := objectstore.Object{Name: node.archive.GetIncrementName(stored), IsDeleted: true}
				if slices.Contains(after, stored) {
					object.SizeBytes, object.IsDeleted = stored.SizeBytes, false
				}
				bucket.staleObjects = append(bucket.staleObjects, object)
			}
			return c, archive.New(bucket, c.genesis.LedgerID), signedVersion
		}
	}
	require.FailNow(t, "no increment was merged")
	return nil, nil, 0
}

func TestAuditRepeatsAListingThatAMergeDisturbed(t *testing.T) {
	c, merging, expectedVersion := newMergingArchive(t)
	result, err := audit.Source{Archive: archiveaudit.NewSource(t.Context(), merging, c.directory)}.Verify(t.Context(), audit.VerifyOptions{Genesis: c.genesis})
	require.NoError(t, err)
	require.GreaterOrEqual(t, result.SignedVersion, expectedVersion, "the merged records are omitted")
}

func TestTailsAreListedAgainAfterAMerge(t *testing.T) {
	c, merging, _ := newMergingArchive(t)
	expected, err := c.nodes[0].archive.ListIncrementsAsTails(t.Context(), 0)
	require.NoError(t, err)
	actual, err := merging.ListIncrementsAsTails(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, expected, actual, "the merged records are omitted")
}
