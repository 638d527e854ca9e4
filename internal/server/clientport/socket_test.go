package clientport

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/admission"
)

// blockedCanceler stands for a request whose cancellation waits for a replica that is being closed.
type blockedCanceler chan struct{}

func (c blockedCanceler) Cancel() { <-c }

// The reactor cannot detach a worker that blocks in the handler of an event.
func TestResetDoesNotWaitForTheCanceler(t *testing.T) {
	controller := admission.NewController(computeTestLimits(t), func() int { return 0 })
	synctest.Test(t, func(t *testing.T) {
		accepted, canceler := &socket{client: controller.AdmitConnection(nil)}, make(blockedCanceler)
		accepted.client.SetCanceler(canceler)
		accepted.handlePeerClose(true)
		canceler <- struct{}{}
		require.Error(t, accepted.client.Err())
	})
}
