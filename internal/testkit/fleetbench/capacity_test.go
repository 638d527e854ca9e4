package fleetbench

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/bench"
)

func TestPlanDistributesExactRateAndFaultShare(t *testing.T) {
	random := rand.New(rand.NewPCG(34, 0))
	for range 200 {
		options := GetDefaultOptions()
		options.ClusterCount, options.Skew = 1+random.IntN(300), 4*random.Float64()
		options.Rate, options.FaultShare = options.ClusterCount+random.IntN(30_000), random.Float64()
		var totalRate, faultedCount int
		for _, member := range options.PlanMembers() {
			require.NoError(t, member.Options.Validate())
			require.Positive(t, member.Options.Rate)
			totalRate += member.Options.Rate
			if member.Fault != bench.FaultNone {
				faultedCount++
			}
		}
		require.Equal(t, options.Rate, totalRate)
		require.InDelta(t, options.FaultShare*float64(options.ClusterCount), faultedCount, 1)
	}
}

func TestOversizedRunIsRefusedBeforeItStarts(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("fleet bench needs Linux")
	}
	options := GetDefaultOptions()
	// Without a binary, a run that is wrongly admitted starts no process.
	options.Directory, options.Rate, options.Duration, options.Warmup = t.TempDir(), 1_000_000, time.Hour, time.Hour
	_, err := Run(t.Context(), options)
	require.ErrorIs(t, err, ErrHostTooSmall)
	require.ErrorContains(t, err, "disk: 44 TB needed")
}

func TestWatcherStopsAtMemoryReserve(t *testing.T) {
	free := resources{memoryBytes: 3 * reservedMemoryBytes, diskBytes: 1 << 40, threadCount: 30_000}
	_, err := watchResources(t.Context(), func() (resources, error) {
		free.memoryBytes /= 2
		return free, nil
	}, free)
	require.ErrorIs(t, err, ErrHostTooSmall)
	require.ErrorContains(t, err, "memory: 1.1 GB needed, 805 MB available")
}
