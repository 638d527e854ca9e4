//go:build process

package tests

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// repeatAfterElection calls run until one call begins and ends in the same term.
// A loaded host can stall a leader at any time, so a test asserts on the result
// of that last call if the expected result holds only without an election.
func repeatAfterElection(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, run func()) {
	t.Helper()
	getTerm := func() ledger.Term {
		require.NoError(t, cluster.WaitUntilReady(ctx))
		leader, err := cluster.WaitForLeader(ctx)
		require.NoError(t, err)
		return getStatus(ctx, t, leader).Term
	}
	waitUntil(ctx, t, "no election interrupts the step", func() bool {
		term := getTerm()
		run()
		return getTerm() == term
	})
}
