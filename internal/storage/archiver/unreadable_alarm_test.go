package archiver

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/testkit/tier"
)

// unreadablePrefixBucket fails each read of the objects whose names start with prefix.
type unreadablePrefixBucket struct {
	objectstore.Bucket
	prefix string
}

func (b unreadablePrefixBucket) ReadObject(ctx context.Context, name string, offset, lengthBytes int64, output io.Writer) error {
	if strings.HasPrefix(name, b.prefix) {
		return objectstore.ErrUnreadable
	}
	return b.Bucket.ReadObject(ctx, name, offset, lengthBytes, output)
}

func TestNodeTakesOnlyASingleUnreadableObjectForDamage(t *testing.T) {
	tier.SkipUnlessFull(t)
	for _, isOutage := range []bool{false, true} {
		t.Run(fmt.Sprint(isOutage), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 4096, 600)
			c.commitSnapshots(2)
			node := c.nodes[0]
			require.NoError(t, node.runUntilIdle(node.archiveChunks))
			sealed := node.Chunks.ListSealedChunks()
			bucket := unreadablePrefixBucket{Bucket: node.options.Bucket}
			if !isOutage {
				bucket.prefix = node.archive.GetChunkObjectName(sealed[len(sealed)-1])
			}
			node.options.Bucket = bucket
			node.restartArchiver()
			if _, err := node.checkLocation(t.Context()); isOutage {
				require.Empty(t, node.GetStatus().Alarms, "an outage is damage")
				require.ErrorIs(t, err, objectstore.ErrUnreadable)
			} else {
				require.NoError(t, err)
				node.requireAlarm("unreadable")
			}
		})
	}
}
