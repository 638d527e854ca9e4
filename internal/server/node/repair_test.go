package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/wal"
)

func newUnstartedSupervisor(dataDirectory string) *supervisor {
	return &supervisor{Node: &Node{options: Options{DataDirectory: dataDirectory}, logger: slog.New(slog.DiscardHandler), repairs: newRepairState()}}
}

func TestFailedFsyncEndsTheProcessEvenWithARepairableCause(t *testing.T) {
	failedSync := fmt.Errorf("sync chunk: %w", syscall.EIO)
	for _, cause := range []error{nil, &consensus.BehindError{}, store.ErrDamaged, wal.ErrCorrupt} {
		err := newUnstartedSupervisor(t.TempDir()).handleFailure(t.Context(), errors.Join(cause, failedSync))
		require.ErrorIs(t, err, failedSync)
		require.ErrorContains(t, err, "check the disk before restarting")
	}
	require.ErrorIs(t, newUnstartedSupervisor(t.TempDir()).handleFailure(t.Context(), syscall.EROFS), syscall.EROFS)
	require.NoError(t, newUnstartedSupervisor(t.TempDir()).handleFailure(t.Context(), wal.ErrCorrupt))
}

func TestStoreDamageIsKnownAfterARestart(t *testing.T) {
	directory := t.TempDir()
	newUnstartedSupervisor(directory).recordStoreDamage(errors.New("digest differs"))
	restarted := newUnstartedSupervisor(directory)
	require.NoError(t, restarted.loadDamageMarker())
	require.ErrorContains(t, restarted.repairs.checkStore(), "digest differs")
}

func TestUnreadableMarkerStopsTheNode(t *testing.T) {
	for _, name := range []string{datadir.DivergedFileName, datadir.DamageFileName} {
		n := newUnstartedSupervisor(t.TempDir())
		require.NoError(t, os.Mkdir(n.getDataPath(name), 0o700))
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, n.superviseReplica(ctx), syscall.EISDIR, name)
	}
}

func TestBackoffDoublesAndResets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var retries backoff
		for _, expectedMilliseconds := range []int64{0, 50, 100, 150, 150} {
			require.Equal(t, expectedMilliseconds, retries.getNextDelay(150*time.Millisecond).Milliseconds())
		}
		time.Sleep(2 * backoffResetInterval)
		require.Zero(t, retries.getNextDelay(time.Second))
	})
}

func TestThrottleKeepsItsRateInVirtualTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		throttle := newThrottle(ctx, newLimiter(1<<20), prometheus.NewCounter(prometheus.CounterOpts{Name: "bytes"}))
		startedAt := time.Now()
		require.NoError(t, throttle(pacing.BurstBytes+4<<20))
		for range 512 {
			require.NoError(t, throttle(4<<10))
		}
		require.InDelta(t, 6, time.Since(startedAt).Seconds(), 0.01)
		cancel()
		require.ErrorIs(t, throttle(1), context.Canceled)
	})
}

func TestScrubRateRisesWithALargeStoreOrLedger(t *testing.T) {
	require.EqualValues(t, 8<<20, getScrubRate(8<<20, 10e9, 100<<30))
	require.EqualValues(t, 50e6, getScrubRate(8<<20, 180e9, 0))
	require.InEpsilon(t, 50e6, float64(getScrubRate(8<<20, 0, 30e12)), 0.01)
}
