//go:build process

package tests

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/promotion"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestRemovalUndoesNeitherAnotherRegistrationNorAPromotion(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	former := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1})
	followed, err := config.LoadGenesis(cluster.GetConfigDirectory())
	require.NoError(t, err)
	admin := promotion.NewCluster(client.Options{Endpoints: cluster.GetEndpoints()}, followed.LedgerID)
	defer admin.Close()
	registered, err := admin.GetState(ctx)
	require.NoError(t, err)

	_, err = admin.ChangeSettings(ctx, succession.SettingsChange{AddedAddresses: registered.StandbyAddresses, StandbyLedgerID: strings.Repeat("a", 32)})
	require.NoError(t, err)
	waitUntil(ctx, t, "the status reports the lost registration", func() bool {
		output, err := exec.CommandContext(ctx, binaryPath, "standby", "status", former.GetConfigDirectory()).CombinedOutput()
		return err != nil && strings.Contains(string(output), "is not registered")
	})
	require.Contains(t, runFailingCommand(ctx, t, 1, listSwitchArguments(cluster, former)...), "not the oldest")
	killNodes(t, former.Nodes...)
	runCommand(ctx, t, append(listRemoveArguments(cluster, former), "--stopped-for-good")...)
	state, err := admin.GetState(ctx)
	require.NoError(t, err)
	require.Equal(t, registered.StandbyAddresses, state.StandbyAddresses, "a removal unregistered another standby")

	promoted := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1})
	switchToStandby(ctx, t, cluster, promoted, "--other-standbys-stopped")
	killNodes(t, promoted.Nodes...)
	require.Contains(t, runFailingCommand(ctx, t, 1, append(listRemoveArguments(cluster, promoted), "--stopped-for-good")...), "was promoted")
}
