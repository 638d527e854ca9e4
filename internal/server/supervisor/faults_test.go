package supervisor

import (
	"io/fs"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/peerset"
)

func TestSourceBehindASlowLinkIsRetriedBeforeAnyFileIsComplete(t *testing.T) {
	require.True(t, shouldRetrySource(0, 6*time.Second, time.Second))
	require.False(t, shouldRetrySource(0, 6*time.Second, 7*time.Second))
	require.False(t, shouldRetrySource(0, sourceRetryDelay/2, 0))
}

func TestWaitForASourceCountsTheDurationOfItsAttempts(t *testing.T) {
	const copyDuration = 20 * time.Second
	for _, attemptDuration := range []time.Duration{0, peerset.StallTimeout} {
		synctest.Test(t, func(t *testing.T) {
			waitForPeer, startedAt := newSourceWait(t.Context()), time.Now()
			for failureCount := 1; waitForPeer(int64(copyDuration.Seconds())*repeatedCopyBytesPerSecond, 0, failureCount); failureCount++ {
				time.Sleep(attemptDuration)
			}
			require.InDelta(t, copyDuration.Seconds(), time.Since(startedAt).Seconds(), peerset.StallTimeout.Seconds())
		})
	}
}

func TestLackOfDescriptorsReopensTheReplica(t *testing.T) {
	require.NoError(t, newUnstartedSupervisor(t.TempDir()).handleFailure(t.Context(), &fs.PathError{Op: "open", Err: syscall.EMFILE}))
}

func TestLossOfTheWholeVolumeEndsTheProcess(t *testing.T) {
	s := newUnstartedSupervisor(t.TempDir())
	s.Replicas.HasOpened.Store(true)
	require.ErrorIs(t, s.handleFailure(t.Context(), fs.ErrNotExist), fs.ErrNotExist)
}
