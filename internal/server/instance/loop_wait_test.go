package instance

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/service"
)

func TestWorkerStopsWaitingForAStoppedLoop(t *testing.T) {
	ctx, stopWorker := context.WithCancel(t.Context())
	current := &Instance{requests: stage.NewMailbox[stage.Event]()}
	go func() {
		<-current.requests.Signal
		stopWorker()
	}()
	require.ErrorIs(t, current.WaitUntilReadable(ctx, service.Consistency{}), context.Canceled)
}

// The reader of the watches continues after ErrTimeout, and ends every watch after any other error.
func TestWorkerDeadlineIsATimeoutEvenIfTheLoopIsLate(t *testing.T) {
	current := &Instance{requests: stage.NewMailbox[stage.Event]()}
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	require.ErrorIs(t, current.WaitUntilReadable(ctx, service.Consistency{}), cluster.ErrTimeout)
}
