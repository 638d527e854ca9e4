package catchup

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
)

func TestRebuildResumesAfterItsSourceRestartsWithANewerBase(t *testing.T) {
	for restartCount, isResumed := range map[int]bool{1: true, 2: false} {
		h := generateSmallHistory(t, 1, baseFlushCount+snapshot.BaseIntervalFlushes)
		source := h.newNode(t, baseFlushCount)
		source.options.Shape = engine.DefaultShape
		source.options.Shape.StepBytes = 16 << 10 // The store counts as large.
		var baseFileCount int
		var interruptedName string
		peer := newInterceptingPeer(source.openSource(), func(name string, stream io.Reader) io.Reader {
			if strings.HasPrefix(name, "base-") {
				if baseFileCount++; baseFileCount == 2 {
					interruptedName = name
					return iotest.ErrReader(io.ErrClosedPipe)
				}
			}
			return stream
		})
		node := h.newNode(t, 0)
		options := node.getOptions(peer)
		options.RequiredIndex = getFlushIndex(baseFlushCount)
		options.WaitForPeer = func(stagedBytes int64, _ time.Duration, failureCount int) bool {
			source.applyThrough(len(h.batches))
			// A lease that nobody renews outlasts only one restart.
			for range restartCount {
				source.closeFiles()
				source.openFiles()
				peer.Peer = NewSource(source.committed, source.chunks)
			}
			return stagedBytes > 0 && failureCount == 1
		}
		require.NoError(t, Run(t.Context(), options))
		node.requireEqual(source)
		require.Equal(t, isResumed, peer.sumReadBytes(interruptedName) > 0)
		require.Equal(t, isResumed, peer.sumReadBytes(snapshot.FormatBaseName(getFlushIndex(2*snapshot.BaseIntervalFlushes))) == 0)
	}
}
