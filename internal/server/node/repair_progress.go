package node

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/catchup"
)

const progressLogInterval = 5 * time.Second

// logCatchUpProgress logs the latest progress periodically until ctx ends.
// It has its own timer, so a step that makes no progress is logged too.
func logCatchUpProgress(ctx context.Context, logger *slog.Logger, latest *atomic.Pointer[catchup.Progress]) {
	var loggedBytes int64
	for loggedAt := time.Now(); timing.SleepContext(ctx, progressLogInterval); loggedAt = time.Now() {
		progress := latest.Load()
		bytesPerSecond := float64(progress.ReceivedBytes-loggedBytes) / time.Since(loggedAt).Seconds()
		logger.Info("catch-up progress", "step", progress.Step,
			"received", humanize.IBytes(uint64(progress.ReceivedBytes)), "rate", humanize.IBytes(uint64(bytesPerSecond))+"/s")
		loggedBytes = progress.ReceivedBytes
	}
}
