package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/server/service"
)

func TestWorkerStopsWaitingForAStoppedLoop(t *testing.T) {
	ctx, stopWorker := context.WithCancel(t.Context())
	current := &instance{requests: stage.NewMailbox[stage.Event]()}
	go func() {
		<-current.requests.Signal
		stopWorker()
	}()
	require.ErrorIs(t, current.waitUntilReadable(ctx, service.Consistency{}), context.Canceled)
}
