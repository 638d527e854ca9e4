//go:build process

package tests

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/replication/standby"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// acceptLossyPromotion runs the steps of --accept-loss on nodes through their acceptance. It returns a function that sends the last step.
func acceptLossyPromotion(ctx context.Context, t *testing.T, followed, target *localcluster.Cluster, nodes ...*localcluster.Node) (decide func(*localcluster.Node) standby.Report) {
	key, err := provision.LoadSuccessionKey(getSuccessionKeyPath(followed))
	require.NoError(t, err)
	settings, err := config.LoadStandby(target.GetConfigDirectory())
	require.NoError(t, err)
	request := standby.StepRequest{Protocol: standby.Protocol, Ballot: succession.Ballot(0).GetNextBallot(0)}
	sendStep := func(node *localcluster.Node, step standby.Step) (report standby.Report) {
		body, err := json.Marshal(request)
		require.NoError(t, err)
		call, err := http.NewRequestWithContext(ctx, http.MethodPut, fmt.Sprintf("%s/v1/promotion/steps/%s?timeout=30s", node.Endpoint, step), bytes.NewReader(body))
		require.NoError(t, err)
		call.Header = http.Header{"Content-Type": {"application/json"}, standby.ProofHeader: {succession.SignProof(key, settings.Successor.LedgerID)}}
		response, err := localcluster.NewHTTPClient(client.Options{}, false).Do(call)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode, step)
		require.NoError(t, json.NewDecoder(response.Body).Decode(&report))
		return report
	}
	var prepared standby.Report
	for _, node := range nodes {
		if held := sendStep(node, standby.StepHold); held.Parent.TransactionID.Version > request.Version {
			request.Version, request.Root, request.SourceAddress = held.Parent.TransactionID.Version, held.Root, strings.TrimPrefix(node.Endpoint, "http://")
		}
	}
	for _, node := range nodes {
		prepared = sendStep(node, standby.StepPrepare)
	}
	genesis := *settings.Successor
	genesis.Parent, prepared.Parent.Genesis, prepared.Parent.FirstTerm = &prepared.Parent, settings.Followed, 1<<30
	request.Promotion = &standby.Promotion{Genesis: &genesis, StateID: prepared.StateID, Transactions: [][]standby.SystemWrite{}, Statement: succession.NewStatement(settings.Followed.LedgerID, &genesis, []string{"127.0.0.1:1"}).Sign(key)}
	for _, node := range nodes {
		require.Equal(t, request.Promotion.Statement, sendStep(node, standby.StepCommit).Vote.Statement)
	}
	request.HasMajority = true
	return func(node *localcluster.Node) standby.Report { return sendStep(node, standby.StepCommit) }
}

// A majority has accepted a promotion with --accept-loss, whose command then stopped. The cluster has confirmed a write since.
func TestSwitchNeverCompletesALossyPromotion(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	target := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 3})
	decide := acceptLossyPromotion(ctx, t, cluster, target, target.Nodes[:2]...)
	written, err := newClient(t, cluster.GetEndpoints()...).Put(ctx, "confirmed", nil)
	require.NoError(t, err)
	killNodes(t, target.Nodes[0])
	cancelArguments := slices.Replace(listSwitchArguments(cluster, target), 1, 2, "cancel")
	for expected, arguments := range map[string][]string{
		"earlier promotion with --accept-loss": listSwitchArguments(cluster, target), "the cluster still serves": listFailoverArguments(cluster, target), "may have completed": cancelArguments,
	} {
		waitUntil(ctx, t, "the command is refused with "+expected, func() bool {
			output, err := exec.CommandContext(ctx, binaryPath, arguments...).CombinedOutput()
			require.Error(t, err, "a command passed over a promotion that may be decided")
			require.NotContains(t, string(output), "Continuing", "a command passed over a promotion that may be decided")
			return strings.Contains(string(output), expected)
		})
	}

	startNodes(t, target.Nodes[0])
	waitUntil(ctx, t, "the cancellation succeeds", func() bool { return exec.CommandContext(ctx, binaryPath, cancelArguments...).Run() == nil })
	require.True(t, decide(target.Nodes[0]).IsPreempted, "a delayed decision outlasts the cancellation")
	waitForStandby(ctx, t, written.TransactionID, target.Nodes...)
	result := switchToStandby(ctx, t, cluster, target)
	_, err = newClient(t, target.GetEndpoints()...).Get(ctx, "confirmed")
	require.NoError(t, err)

	// Any copy of the directory completes the promotion, since the nodes hold the decision.
	require.NoError(t, os.Remove(filepath.Join(target.GetConfigDirectory(), "promotion.json")))
	require.Equal(t, result.LastKeptID, switchToStandby(ctx, t, cluster, target).LastKeptID)
}

func TestSwitchNeedsThePeerPorts(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	target := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 3})
	killNodes(t, target.Nodes[1:]...)
	nodeConfig, err := config.Load(config.GetConfigPath(target.GetConfigDirectory(), 1))
	require.NoError(t, err)
	blocker, err := net.Listen("tcp", nodeConfig.Members[1].PeerAddress)
	require.NoError(t, err)
	defer blocker.Close()
	startNodes(t, target.Nodes[1])
	for _, arguments := range [][]string{{"standby", "status", target.GetConfigDirectory()}, listSwitchArguments(cluster, target)} {
		waitUntil(ctx, t, "the command names the port", func() bool {
			output, err := exec.CommandContext(ctx, binaryPath, arguments...).CombinedOutput()
			require.Error(t, err)
			require.NotContains(t, string(output), "Fenced", "the cluster was fenced for nodes that cannot form one")
			return strings.Contains(string(output), "node 1 does not reach the peer port")
		})
	}
	require.NoError(t, blocker.Close())
	switchToStandby(ctx, t, cluster, target)
}

func TestStandbyReadsByATimeAfterTheLastRecord(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	target := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1})
	writer := newClient(t, cluster.GetEndpoints()...)
	for _, value := range []string{"first", "second"} {
		written, err := writer.Put(ctx, "key", []byte(value))
		require.NoError(t, err)
		// The checkpoint that covers the write is the last record.
		waitForStandby(ctx, t, written.TransactionID, target.Nodes...)
		instant := time.Now().UTC().Format(time.RFC3339Nano)
		require.Equal(t, value, runCommand(ctx, t, "get", "key", "--as-of", instant, "--endpoints", target.Nodes[0].Endpoint))
	}
}

func TestToolsFollowASwitch(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	target := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1})
	successorID := getStatus(ctx, t, target.Nodes[0]).Standby.SuccessorID
	credentials := map[string]string{}
	for name, grant := range map[string]string{"backups": "audit", "gate": "read", "yard": "admin:yard/"} {
		credentials[name] = issueTerminalCredentials(ctx, t, cluster.AdminDirectory, name, "--grant", grant)
		runCommand(ctx, t, "member", "list", "--credentials", credentials[name])
	}
	require.Contains(t, runFailingCommand(ctx, t, 1, "principal", "add", "admin"+ledger.GetClientTag(successorID), "--grant", "read:yard/", "--credentials", credentials["yard"]), "first admin")
	tagged := fmt.Sprintf(`{"client_id":"gate%s","request_number":1,"writes":[{"key":"key","value":""}]}`, ledger.GetClientTag(successorID))
	refusal := sendRequestWithClient(ctx, t, localcluster.NewHTTPClient(cluster.GetClientOptions(), false), cluster.Nodes[0], http.MethodPost, "/v1/transactions", tagged)
	require.Equal(t, "wrong_ledger not_submitted", refusal.Error.Code+" "+refusal.Outcome, "a request with the tag of a standby was decided")

	switchToStandby(ctx, t, cluster, target)
	waitUntilSuperseded(ctx, t, cluster.Nodes...)
	runCommand(ctx, t, "principal", "revoke", "gate", "--credentials", cluster.AdminDirectory)
	runFailingCommand(ctx, t, 1, "principal", "whoami", "--credentials", credentials["gate"])
	runCommand(ctx, t, "principal", "whoami", "--credentials", issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "later", "--grant", "read"))
	require.Contains(t, runFailingCommand(ctx, t, 1, "backup", t.TempDir(), "--credentials", credentials["backups"], "--endpoints", cluster.Nodes[0].Endpoint), "has the successor")
	require.Contains(t, runCommand(ctx, t, "backup", t.TempDir(), "--credentials", credentials["backups"]), successorID)
}
