package supervisor

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/catchup"
)

func TestCatchUpProgressIsLoggedAlsoWhileAStepStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		var latest atomic.Pointer[catchup.Progress]
		latest.Store(&catchup.Progress{Step: "copying", ReceivedBytes: 100 << 20})
		ctx, cancel := context.WithTimeout(t.Context(), 2*progressLogInterval+time.Second)
		defer cancel()
		logCatchUpProgress(ctx, slog.New(slog.NewTextHandler(&output, nil)), &latest)
		lines := strings.Split(strings.TrimSpace(output.String()), "\n")
		require.Len(t, lines, 2)
		require.Contains(t, lines[0], `step=copying received="100 MiB" rate="20 MiB/s"`)
		require.Contains(t, lines[1], `step=copying received="100 MiB" rate="0 B/s"`)
	})
}
