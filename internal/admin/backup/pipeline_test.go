package backup

import (
	"context"
	"fmt"
	"io"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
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
	source := newTestLedger(t).extendLedger(14, 'a')
	chunks := source.buildChunks(damageVersions())
	for index, chunk := range chunks[:len(chunks)-1] {
		location := &testLocation{testLedger: source, directory: t.TempDir()}
		_, err := source.runBackup(failingBucket{openTestBucket(t, location.directory), chunk.name.String()})
		require.ErrorContains(t, err, "injected")
		require.Len(t, location.listPaths("ledger/*"), index)
		require.Empty(t, location.listPaths("tails/*"))
		require.Empty(t, location.listPaths("runs/*"))
	}
}
