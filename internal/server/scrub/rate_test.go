package scrub

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/volume"
)

func TestScrubRateRisesWithALargeStoreOrLedger(t *testing.T) {
	for expectedRate, inputs := range map[float64]paceInputs{
		10e9 / 3600: {storeBytes: 10e9, rowBytes: 10e9, ledgerBytes: 100 << 30, activePassCount: 3},
		8 << 20:     {storeBytes: 180e9, rowBytes: 180e9, activePassCount: 1},
		15e6:        {storeBytes: 180e9, rowBytes: 180e9, activePassCount: 3},
		50e6:        {storeBytes: 180e9, rowBytes: 180e9, isShortOfSpace: true},
		60e6:        {storeBytes: 216e9, rowBytes: 216e9, storePassAge: maxStorePassAge},
		49.6e6:      {ledgerBytes: 30e12},
	} {
		actualRate, isPaused := inputs.computePace()
		require.InEpsilon(t, expectedRate, actualRate, 0.01, "%+v", inputs)
		require.False(t, isPaused, "%+v", inputs)
	}
}

// simulatePass returns the age at which a pass ends that starts passInterval after the last.
func simulatePass(t *testing.T, inputs paceInputs, isBusy func() bool) time.Duration {
	remainingBytes := float64(inputs.storeBytes + inputs.rowBytes)
	for inputs.storePassAge = passInterval; remainingBytes > 0 && inputs.storePassAge < 10*maxStorePassAge; inputs.storePassAge += time.Minute {
		inputs.isBusy = isBusy()
		bytesPerSecond, isPaused := inputs.computePace()
		require.Equal(t, inputs.isBusy && inputs.isStoreLarge() && inputs.storePassAge < maxStorePassAge, isPaused, "the pause of %+v", inputs)
		if !isPaused {
			remainingBytes -= 60 * bytesPerSecond / float64(inputs.activePassCount)
		}
	}
	return inputs.storePassAge
}

func TestStorePassEndsWithinADayAndNoLoadStarvesIt(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		inputs := paceInputs{storeBytes: 1e9 << random.IntN(12), activePassCount: 1 + random.Int32N(3)}
		inputs.rowBytes = inputs.storeBytes << random.IntN(4)
		require.LessOrEqual(t, simulatePass(t, inputs, func() bool { return random.IntN(20) == 0 }), maxStorePassAge, "seed %d", seed)
		require.LessOrEqual(t, simulatePass(t, inputs, func() bool { return true }), 2*maxStorePassAge, "seed %d", seed)
	}
}

func TestPausedPassReleasesItsTablesWhenCanceled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scrubber, startTime := new(Scrubber), time.Now()
		scrubber.isPaused.Store(true)
		time.AfterFunc(time.Hour, scrubber.CancelDigestPass)
		time.AfterFunc(2*time.Hour, func() { scrubber.isPaused.Store(false) })
		scrubber.waitWhilePaused(t.Context())
		require.InDelta(t, time.Hour, time.Since(startTime), float64(loadSampleInterval))
	})
}

func TestScrubKeepsTheConfiguredRateUnlessItNeedsMore(t *testing.T) {
	const configuredRate = 2 << 20
	for expectedRate, inputs := range map[float64]paceInputs{configuredRate: {storeBytes: 1 << 20}, 8 << 20: {storeBytes: 180e9}} {
		synctest.Test(t, func(t *testing.T) {
			governor := pacing.NewGovernor(func() float64 { return 0 })
			scrubber := New(Options{Config: &config.Config{ScrubBytesPerSecond: configuredRate}, Disk: &volume.Disk{Governor: governor}})
			scrubber.applyPace(inputs)
			startTime := time.Now()
			require.NoError(t, scrubber.Limiter.WaitN(t.Context(), int(100*expectedRate)))
			require.InEpsilon(t, 100, time.Since(startTime).Seconds(), 0.05, "%+v", inputs)
		})
	}
}
