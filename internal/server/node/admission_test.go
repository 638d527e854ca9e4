package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/admission"
)

func TestRequestsToAllMembersAreAdmitted(t *testing.T) {
	limits, err := admission.ComputeLimits(1<<30, admission.MinDescriptorLimit, 8)
	require.NoError(t, err)
	client := admission.NewController(limits, func() int { return 0 }).AdmitConnection(nil)
	require.True(t, client.TryAcquire(admission.PeerRequests, limits.Capacities[admission.PeerRequests]))
	ctx, cancel := context.WithTimeout(client, time.Millisecond)
	defer cancel()
	_, err = memberBackend{}.ConfirmDisks(ctx, cluster.RejoinPlan{})
	require.ErrorIs(t, err, cluster.ErrOverloaded)
}
