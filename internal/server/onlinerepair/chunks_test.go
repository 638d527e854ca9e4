package onlinerepair

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/catchup"
)

func TestDamageReportCancelsARepairFromTheArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := New(Options{Archive: catchup.Client{}})
		m.runUntilChunkSignal(t.Context(), func(ctx context.Context) {
			synctest.Wait()
			require.NoError(t, ctx.Err())
			m.chunkSignal.Send()
			synctest.Wait()
			require.Error(t, ctx.Err(), "the report waits for the archive")
		})
		require.Len(t, m.chunkSignal, 1)
	})
}
