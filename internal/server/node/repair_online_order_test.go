package node

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestDamageReportCancelsARepairFromTheArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &maintainer{Node: &Node{archive: &archiveService{}}}
		m.chunkSignal = make(chan struct{}, 1)
		m.runUntilChunkSignal(t.Context(), func(ctx context.Context) {
			synctest.Wait()
			require.NoError(t, ctx.Err())
			sendSignal(m.chunkSignal)
			synctest.Wait()
			require.Error(t, ctx.Err(), "the report waits for the archive")
		})
		require.Len(t, m.chunkSignal, 1)
	})
}
