package scrub

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/server/config"
)

func TestSmallStoreIsScrubbedAtTheConfiguredRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const configuredRate = 8 << 20
		scrubber := new(Scrubber)
		scrubber.Config = &config.Config{ScrubBytesPerSecond: configuredRate}
		scrubber.Limiter = pacing.NewGovernor(func() float64 { return 0 }).NewLimiter(1, func(float64) float64 { return 100 * configuredRate })
		scrubber.applyPace(paceInputs{storeBytes: 1e9, rowBytes: 1e9, activePassCount: 1})
		startTime := time.Now()
		require.NoError(t, scrubber.Limiter.WaitN(t.Context(), 100*configuredRate))
		require.InDelta(t, 100, time.Since(startTime).Seconds(), 2)
	})
}
