//go:build process

package tests

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestStatusFailsForAnotherLedgerID(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	endpoint := startCluster(ctx, t, localcluster.Options{NodeCount: 1}).Nodes[0].Endpoint
	require.Contains(t, runWithInput(ctx, t, 1, nil, "status", "--json", "--endpoints", endpoint, "--ledger-id", strings.Repeat("ab", 16)), "expected ledger abab")
}
