package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/ledger"
)

// mockMember is a node that has committed version. With role "down" it drops
// the connection, and with role "hung" it never answers.
type mockMember struct {
	role    string
	version ledger.Version
	// Its ledger differs from the others' from forkVersion on, if that is set.
	forkVersion       ledger.Version
	ledgerID          string
	alarms            []string
	isDiverged        bool
	damagedChunkCount int
}

// startMockMembers returns the endpoint of the first member only.
func startMockMembers(t *testing.T, name string, mocks ...mockMember) string {
	var members []client.Member
	started := make(chan struct{})
	defer close(started)
	for index, mock := range mocks {
		url := startMockEndpoint(t, func(request *http.Request, _ string) (int, string) {
			if <-started; mock.role == "hung" {
				<-request.Context().Done()
			}
			if mock.role == "down" || mock.role == "hung" {
				panic(http.ErrAbortHandler)
			}
			requested, _ := strconv.ParseUint(request.URL.Query().Get("root_at"), 10, 64)
			version := cmp.Or(ledger.Version(requested), mock.version)
			body, err := json.Marshal(client.NodeStatusWithRoot{
				NodeStatus: client.NodeStatus{
					NodeID: ledger.NodeID(index + 1), Role: mock.role, Term: 3, Committed: client.TransactionID{Term: 3, Version: mock.version},
					LedgerID: cmp.Or(mock.ledgerID, name), Ready: mock.role != "recovering", Detail: "waiting for\tnode 4", Members: members,
					Alarms: mock.alarms, Diverged: mock.isDiverged, DamagedChunkCount: mock.damagedChunkCount,
				},
				RootVersion: version, Root: fmt.Sprint(version, mock.forkVersion != 0 && version >= mock.forkVersion),
			})
			assert.NoError(t, err)
			return http.StatusOK, string(body)
		})
		members = append(members, client.Member{ID: ledger.NodeID(index + 1), ClientAddress: strings.TrimPrefix(url, "http://"), Connected: mock.role != "down"})
	}
	return "http://" + members[0].ClientAddress
}

func useMockMembers(t *testing.T, mocks ...mockMember) {
	t.Setenv(cmdline.EndpointsVariable, startMockMembers(t, "ledger", mocks...))
}

func TestStatusShowsEveryMember(t *testing.T) {
	useMockMembers(t, mockMember{role: "follower", version: 205}, mockMember{role: "leader", version: 210}, mockMember{role: "recovering", version: 110}, mockMember{role: "down"})
	stdout, _ := runClientCommand(t, cmdline.ExitSuccess, "", "status")
	for _, expected := range []string{
		`1 +\S+ +follower +3 +3.205 +5 +agrees +0.1.0 +ready; no link to 4\n`,
		`2 +\S+ +leader +3 +3.210 +0 +reference `,
		`3 +\S+ +recovering +3 +3.110 +100 +agrees +0.1.0 +not ready: waiting for\\tnode 4`,
		`4 +\S+ +unreachable .*EOF`,
		`Node 2 leads. 3 of 4 nodes respond. The ledgers of 3 nodes agree`,
	} {
		require.Regexp(t, expected, stdout)
	}
}

func TestStatusFailsOnDivergenceOrWithoutLeader(t *testing.T) {
	// The fork lies beyond the version that all three nodes have.
	useMockMembers(t, mockMember{role: "leader", version: 210}, mockMember{role: "follower", version: 205, forkVersion: 203}, mockMember{role: "follower", version: 7})
	stdout, stderr := runClientCommand(t, cmdline.ExitFailure, "", "status", "--json")
	require.Contains(t, stdout, `"ledger":"differ"`)
	require.Contains(t, stderr, "roots of nodes 2 and 1 differ at version 205")

	useMockMembers(t, mockMember{role: "candidate", version: 205}, mockMember{role: "follower", version: 205, ledgerID: "other"})
	_, stderr = runClientCommand(t, cmdline.ExitFailure, "", "status")
	require.Contains(t, stderr, `node 2 has ledger_id "other"`)
	require.Contains(t, stderr, "no responding node is a ready leader")

	useMockMembers(t, mockMember{role: "down"})
	_, stderr = runClientCommand(t, cmdline.ExitFailure, "", "status")
	require.Contains(t, stderr, "no node responds")
}

func TestFleetStatusReportsWorstCluster(t *testing.T) {
	leader, follower := mockMember{role: "leader", version: 50_000}, mockMember{role: "follower", version: 49_990}
	path, inventory := filepath.Join(t.TempDir(), "ports.csv"), "name,endpoints\n"
	addCluster := func(name, endpoint string, expectedStatus int, expectedRow string) {
		inventory += name + "," + endpoint + "\n"
		require.NoError(t, os.WriteFile(path, []byte(inventory), 0o600))
		stdout, _ := runClientCommand(t, expectedStatus, "", "fleet", "status", path)
		require.Regexp(t, expectedRow, stdout)
	}
	first := startMockMembers(t, "a", leader, follower)
	t.Setenv(cmdline.EndpointsVariable, first)
	addCluster("a", first, cmdline.ExitSuccess, `a +ok +1 +2/2 +3.50000 +10 +2 agree +0.1.0 +1 +-\n\n1 clusters: 1 ok`)
	addCluster("copy", first, cmdline.ExitDegraded, `copy +degraded .* belong to cluster "a"`)
	addCluster("b", startMockMembers(t, "b", leader, mockMember{role: "follower", version: 5}), cmdline.ExitDegraded, `b +degraded .* node 2 lags by 49995`)
	addCluster("c", startMockMembers(t, "c", leader, mockMember{role: "follower", version: 9, forkVersion: 9}), cmdline.ExitFailure, `c +diverged .* differ at version 9`)
	addCluster("d", startMockMembers(t, "d", leader, follower, mockMember{role: "hung"}), cmdline.ExitFailure, `d +degraded +1 +2/3 .* 2 agree +0.1.0 +1 +node 3 is unreachable: no response`)

	runClientCommand(t, cmdline.ExitUsage, "", "fleet", "status", path+".missing")
}

func TestStatusShowsArchiveFailure(t *testing.T) {
	useFixedResponse(t, http.StatusOK, `{"node_id":1,"role":"leader","term":2,"ready":true,"archive":{"failure":"no such directory"}}`)
	stdout, _ := runClientCommand(t, cmdline.ExitSuccess, "", "status")
	require.Contains(t, stdout, "ready; archive failure: no such directory")
}
