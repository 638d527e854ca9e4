package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/cli/cmdline"
)

func TestStatusReportsWhatTheNodesKnow(t *testing.T) {
	leader, follower := mockMember{role: "leader", version: 9}, mockMember{role: "follower", version: 9}
	damagedLeader, damagedFollower := leader, follower
	damagedLeader.damagedChunkCount, damagedFollower.damagedChunkCount = 1, 1
	for name, test := range map[string]struct {
		members        []mockMember
		expectedStatus int
		expectedText   string
	}{
		"alarm":              {[]mockMember{leader, {role: "follower", version: 9, alarms: []string{"wrong clock"}}}, cmdline.ExitSuccess, "ready; alarm: wrong clock"},
		"diverged":           {[]mockMember{leader, follower, {role: "recovering", isDiverged: true}}, cmdline.ExitFailure, "THE LEDGERS DIFFER"},
		"one damaged node":   {[]mockMember{leader, damagedFollower}, cmdline.ExitSuccess, "agree"},
		"only damaged nodes": {[]mockMember{damagedLeader, damagedFollower, {role: "down"}}, cmdline.ExitFailure, "records may be lost"},
	} {
		t.Setenv(cmdline.EndpointsVariable, startMockMembers(t, "test", test.members...))
		stdout, stderr := runClientCommand(t, test.expectedStatus, "", "status", "--timeout", "1m")
		require.Contains(t, stdout+stderr, test.expectedText, name)
	}
}

func TestFleetFinalizeFailsForACopiedRow(t *testing.T) {
	endpoint := startMockMembers(t, "test", mockMember{role: "leader", version: 9})
	t.Setenv(cmdline.EndpointsVariable, endpoint)
	inventory := filepath.Join(t.TempDir(), "inventory.csv")
	require.NoError(t, os.WriteFile(inventory, fmt.Appendf(nil, "name,endpoints\nrotterdam,%s\nhull,%[1]s\n", endpoint), 0o600))
	stdout, _ := runClientCommand(t, cmdline.ExitFailure, "", "fleet", "finalize", inventory, "--timeout", "1m")
	require.Regexp(t, `hull +failed.*its endpoints belong to cluster "rotterdam"`, stdout)
}
