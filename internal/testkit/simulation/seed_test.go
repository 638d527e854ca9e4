package simulation

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/testkit/tier"
)

const maxReportedFailures = 20

var (
	firstSeed   = flag.Uint64("first-seed", 1, "first seed of TestRandomSchedules")
	seedCount   = flag.Uint64("seed-count", tier.Select[uint64](12, 200), "number of seeds of TestRandomSchedules")
	printsTrace = flag.Bool("print-trace", false, "run only the first seed, and print every step")
)

// TestRandomSchedules prints its coverage counters with -v.
func TestRandomSchedules(t *testing.T) {
	checkSeeds(t, *seedCount, RunSeed)
}

// TestRandomMembershipChanges runs a quarter of the seeds, each of which takes longer.
func TestRandomMembershipChanges(t *testing.T) {
	checkSeeds(t, max(*seedCount/4, 1), RunMembershipSeed)
}

func TestRandomUpgrades(t *testing.T) {
	checkSeeds(t, max(*seedCount/4, 1), RunUpgradeSeed)
}

func TestRandomSessions(t *testing.T) {
	checkSeeds(t, max(*seedCount/4, 2), RunSessionSeed)
}

func TestRandomHolds(t *testing.T) {
	checkSeeds(t, max(*seedCount/4, 2), RunHoldSeed)
}

func TestRandomExpiry(t *testing.T) {
	checkSeeds(t, max(*seedCount/4, 1), RunExpirySeed)
}

func TestRandomRetention(t *testing.T) {
	checkSeeds(t, max(*seedCount/12, 1), RunRetentionSeed)
}

func TestRandomRebuilds(t *testing.T) {
	var chunkCount atomic.Int64
	checkSeeds(t, max(*seedCount/12, 1), func(seed uint64, trace io.Writer) (SeedResult, error) {
		result, err := RunRebuildSeed(seed, trace)
		chunkCount.Add(int64(result.Coverage["deferred chunk"]))
		return result, err
	})
	require.True(t, chunkCount.Load() > 0 || !tier.IsFull || testing.Short() || *printsTrace, "no seed deferred a chunk")
}

func checkSeeds(t *testing.T, count uint64, run func(uint64, io.Writer) (SeedResult, error)) {
	t.Parallel()
	if testing.Short() {
		// A seed runs one goroutine at a time, so the race detector needs only enough of them to overlap.
		count = max(count/10, 1)
	}
	var trace io.Writer
	if *printsTrace {
		trace, count = os.Stdout, 1
	}
	var mutex sync.Mutex
	totals, seedCounts, failureCount := Coverage{}, Coverage{}, 0
	runSeeds(*firstSeed, count, func(seed uint64) {
		result, err := run(seed, trace)
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			if failureCount++; failureCount <= maxReportedFailures {
				t.Errorf("%v\nreproduce: go test ./internal/testkit/simulation -run %s -first-seed %d -print-trace", err, t.Name(), seed)
			}
		}
		for name, eventCount := range result.Coverage {
			totals[name] += eventCount
			seedCounts[name] += min(eventCount, 1)
		}
	})

	var table strings.Builder
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		fmt.Fprintf(&table, "\n%10d %8d  %s", totals[name], seedCounts[name], name)
	}
	t.Logf("%d of %d seeds failed\n%10s %8s%s", failureCount, count, "events", "seeds", table.String())
}

func TestSeedIsReproducible(t *testing.T) {
	runSeeds(*firstSeed, max(*seedCount/10, 1), func(seed uint64) {
		expected, expectedErr := RunSeed(seed, nil)
		actual, actualErr := RunSeed(seed, io.Discard)
		if expected.TraceHash != actual.TraceHash || (expectedErr == nil) != (actualErr == nil) {
			t.Errorf("seed=%d: trace hash is %x with error %v, expected %x with error %v", seed, actual.TraceHash, actualErr, expected.TraceHash, expectedErr)
		}
	})
}

func TestSeedsDiffer(t *testing.T) {
	first, err := RunSeed(1, nil)
	require.NoError(t, err)
	second, err := RunSeed(2, nil)
	require.NoError(t, err)
	require.NotEqual(t, first.TraceHash, second.TraceHash)
}

func runSeeds(first, count uint64, run func(seed uint64)) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for offset := range count {
		workers.Go(func() error {
			run(first + offset)
			return nil
		})
	}
	_ = workers.Wait()
}
