package archiver

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/pacing"
)

// commitUntilSealed signs and seals one more chunk on every node.
func (c *testCluster) commitUntilSealed() {
	for count := c.nodes[0].Chunks.CountSealedChunks(); c.nodes[0].Chunks.CountSealedChunks() == count; {
		c.commitSigned(8)
		for _, node := range c.nodes {
			require.NoError(c.t, node.Chunks.Sync())
		}
	}
}

// The chunk is too small to be compressed, since a pooled coder must not outlive its bubble.
func TestUploadEndsOnceAnotherMemberHasStoredItsChunk(t *testing.T) {
	const chunkSizeBytes = 7 << 20
	for _, kind := range []Transfer{TransferChunk, TransferIncrement} {
		// The first member stores the chunk while the second reads its records, or sends them.
		for _, triggerBytes := range []int{minAbortedUploadBytes, chunkSizeBytes + 1<<20} {
			t.Run(fmt.Sprintf("%s/%d", kind, triggerBytes), func(t *testing.T) {
				if testing.Short() && triggerBytes == minAbortedUploadBytes {
					t.Skip("the later trigger covers all goroutines")
				}
				synctest.Test(t, func(t *testing.T) {
					c := newTestCluster(t, chunkSizeBytes, 64<<10)
					first, second := c.nodes[0], c.nodes[1]
					c.commitSigned(1)
					require.NoError(t, first.archiveRecordsAtLag(testMaxLag))
					c.commitUntilSealed()
					require.NoError(t, second.prepareUpload(t.Context()))
					second.role.isActive.Store(true)
					transferredBytes, bytesAtTrigger := 0, 0
					second.options.PollInterval = time.Second
					second.options.NewThrottle = func(context.Context, Transfer) pacing.Throttle {
						return func(bytes int) error {
							if transferredBytes += bytes; transferredBytes >= triggerBytes && bytesAtTrigger == 0 {
								bytesAtTrigger = transferredBytes
								_, _ = first.uploader.uploadChunks(t.Context()) // requireArchiveComplete checks the result.
								time.Sleep(second.options.PollInterval)
							}
							return nil
						}
					}
					if kind == TransferChunk {
						_, err := second.uploader.uploadChunks(t.Context())
						require.NoError(t, err)
						require.False(t, second.role.isActive.Load(), "the second member keeps the role")
					} else {
						require.ErrorIs(t, second.archiveRecordsAtLag(testMaxLag), errNotCurrent, "the redundant upload has continued")
						require.Len(t, c.listIncrements(), 1)
					}
					require.Positive(t, bytesAtTrigger)
					require.Equal(t, bytesAtTrigger, transferredBytes, "the redundant upload has continued")

					require.NoError(t, second.archiveRecordsAtLag(testMaxLag))
					for _, node := range c.nodes {
						node.archiveAndPrune()
						require.Empty(t, node.GetStatus().Alarms)
						c.requireAllFrames(node)
					}
					c.requireArchiveComplete()
				})
			})
		}
	}
}

func TestUploadThatNoOtherMemberRepeatsIsCompleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 7<<20, 64<<10)
		node := c.nodes[0]
		node.options.PollInterval = time.Second
		node.options.NewThrottle = func(context.Context, Transfer) pacing.Throttle {
			return func(bytes int) error {
				time.Sleep(time.Duration(bytes) * time.Second / (1 << 20))
				return nil
			}
		}
		c.commitSigned(1)
		require.NoError(t, node.archiveRecordsAtLag(testMaxLag))
		c.commitUntilSealed()
		require.NoError(t, node.archiveRecordsAtLag(testMaxLag))
		c.requireArchiveComplete()
		_, err := node.uploader.uploadChunks(t.Context())
		require.NoError(t, err)
		_, err = node.archive.FindChunk(t.Context(), node.Chunks.ListSealedChunks()[0])
		require.NoError(t, err)
	})
}

// No upload of the chunk runs here, as if the archive refused each one.
func TestIncrementsPassASealedChunkThatIsNotUploaded(t *testing.T) {
	if testing.Short() {
		t.Skip("it writes a chunk of 16 MiB on three nodes")
	}
	c := newTestCluster(t, 16<<20, 32<<10)
	node := c.nodes[0]
	c.commitSigned(1)
	require.NoError(t, node.archiveRecordsAtLag(testMaxLag))
	c.commitUntilSealed()
	c.commitSigned(1)
	require.NoError(t, node.archiveRecordsAtLag(testMaxLag))
	require.EqualValues(t, len(c.frames), node.lag.getArchivedVersion(), "the increments wait for the upload of the chunk")
	c.requireArchiveComplete()
}
