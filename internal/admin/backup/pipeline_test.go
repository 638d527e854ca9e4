package backup_test

import (
	"context"
	"fmt"
	"io"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
)

// failingBucket refuses to create one object, late enough for unordered writes to pass it.
type failingBucket struct {
	objectstore.Bucket
	baseName string
}

func (b failingBucket) CreateObject(ctx context.Context, name string, content io.Reader, digest objectstore.Digest) error {
	if path.Base(name) == b.baseName {
		time.Sleep(50 * time.Millisecond)
		return fmt.Errorf("injected: %w", objectstore.ErrNotFound)
	}
	return b.Bucket.CreateObject(ctx, name, content, digest)
}

func TestBackupStoresNothingAfterAFailedChunk(t *testing.T) {
	t.Parallel()
	source := ledgerfixture.New(t).ExtendLedger(14, 'a')
	chunks := source.BuildChunks(ledgerfixture.DamageVersions())
	for index, chunk := range chunks[:len(chunks)-1] {
		location := &ledgerfixture.Location{Ledger: source, Directory: t.TempDir()}
		_, err := source.RunBackup(failingBucket{ledgerfixture.OpenBucket(t, location.Directory), chunk.Name.String()})
		require.ErrorContains(t, err, "injected")
		require.Len(t, location.ListPaths("ledger/*"), index)
		require.Empty(t, location.ListPaths("tails/*"))
		require.Empty(t, location.ListPaths("runs/*"))
	}
}
