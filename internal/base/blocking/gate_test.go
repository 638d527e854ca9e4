package blocking

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledCallKeepsOnlyItsOwnSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, resume, cleanUpCount := NewGate(1), make(chan struct{}), 0
		runWithTimeout := func(work func(*Call) error) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return gate.Run(ctx, work, func() { cleanUpCount++ })
		}
		var lateErr error
		startedAt := time.Now()
		require.ErrorIs(t, runWithTimeout(func(call *Call) error {
			<-resume
			lateErr = call.Deliver(func() error { return nil })
			return nil
		}), ErrAbandoned)
		require.Equal(t, time.Second+readGracePeriod, time.Since(startedAt))
		require.Zero(t, cleanUpCount)

		require.ErrorIs(t, runWithTimeout(func(*Call) error { return io.EOF }), ErrAbandoned, "the capacity is one call")
		require.Equal(t, time.Second, gate.GetStallDuration())

		close(resume)
		synctest.Wait()
		require.ErrorIs(t, lateErr, ErrAbandoned)
		require.Zero(t, gate.GetStallDuration())
		require.ErrorIs(t, runWithTimeout(func(call *Call) error { return call.Deliver(func() error { return io.EOF }) }), io.EOF)
		require.Equal(t, 2, cleanUpCount)
	})
}

func TestPanicReachesTheCaller(t *testing.T) {
	require.Panics(t, func() { _, _ = GetResult(t.Context(), NewGate(1), func() (int, error) { panic("invalid state") }) })
}
