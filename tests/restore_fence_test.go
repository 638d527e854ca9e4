//go:build process

package tests

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

func TestRestoredLedgerExecutesNoRequestOfAnOldClient(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	old := newClient(t, cluster.GetEndpoints()...)
	newHandoff := func(clientID string, number uint64, holder string) client.Transaction {
		return client.Transaction{
			RequestID:  client.RequestID{ClientID: clientID, Number: number},
			Conditions: []client.Condition{client.RequireValue("container", []byte(holder))},
			Writes:     []client.Write{{Key: fmt.Sprintf("event/%s/%d", clientID, number)}},
		}
	}
	// Each refused request has a condition that holds in the restored state.
	refusedInGap, kept, refusedLast := newHandoff("gate", 1, "yard"), newHandoff("gate", 2, "ship"), newHandoff("gate", 3, "yard")
	discarded := newHandoff("crane", 1, "yard")
	_, err := old.Put(ctx, "container", []byte("ship"))
	require.NoError(t, err)
	_, err = old.Commit(ctx, refusedInGap)
	require.ErrorIs(t, err, client.ErrConditionFailed)
	keptResult, err := old.Commit(ctx, kept)
	require.NoError(t, err)
	_, err = old.Commit(ctx, refusedLast)
	require.ErrorIs(t, err, client.ErrConditionFailed)
	chosen, err := old.Put(ctx, "container", []byte("yard"))
	require.NoError(t, err)
	_, err = old.Commit(ctx, discarded)
	require.NoError(t, err)
	runCommand(ctx, t, listBackupArguments(cluster, location)...)
	require.NoError(t, cluster.Stop(ctx))
	restore := []string{"restore", location, "--to", fmt.Sprint(chosen.TransactionID.Version)}

	child, _ := startChildCluster(ctx, t, cluster, 3, restore...)
	// Node 1 gets the request table from its peers.
	require.NoError(t, child.Nodes[0].Kill())
	require.NoError(t, child.Nodes[0].WipeDisk())
	require.NoError(t, child.Nodes[0].Start())
	require.NoError(t, child.WaitUntilReady(ctx))
	for _, node := range child.Nodes {
		connection := newClient(t, node.Endpoint)
		waitUntil(ctx, t, "the node leads", func() bool {
			_, err := connection.TransferLeadership(ctx, node.ID)
			return err == nil
		})
		for _, request := range []client.Transaction{refusedInGap, refusedLast, discarded, newHandoff("gate", 1<<40, "yard"), newHandoff("unknown", 1, "yard")} {
			_, err = connection.Commit(ctx, request)
			require.ErrorIs(t, err, client.ErrLedgerRestored, "%+v", request.RequestID)
			require.Equal(t, client.OutcomeUnknown, client.GetOutcome(err))
		}
		retry, err := connection.Commit(ctx, kept)
		require.NoError(t, err)
		require.Equal(t, keptResult, retry)
		_, err = connection.Commit(ctx, newHandoff("gate"+ledger.GetClientTag(getStatus(ctx, t, node).LedgerID), 1, "yard"))
		require.NoError(t, err)
	}
	stopAndAudit(ctx, t, child)
	require.Equal(t, 2, strings.Count(runCommand(ctx, t, "audit", "export", child.Nodes[0].GetLedgerDirectory(), "--prefix", "event/"), "\n"))

	lenient, _ := startChildCluster(ctx, t, cluster, 1, append(restore, "--keep-client-ids")...)
	for _, request := range []client.Transaction{discarded, newHandoff("gate", 4, "yard")} {
		_, err = newClient(t, lenient.GetEndpoints()...).Commit(ctx, request)
		require.NoError(t, err)
	}
}

// A majority of the old nodes keeps running. Node 1 of both clusters has the same addresses, and
// both use one archive. With TLS they also have one CA, so that only the ledger ID separates them.
func TestLiveOldNodesAreFencedOut(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"restore", "recover"} {
		for _, useTLS := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,tls=%t", command, useTLS), func(t *testing.T) {
				t.Parallel()
				checkFencing(t, command, useTLS)
			})
		}
	}
}

func checkFencing(t *testing.T, command string, useTLS bool) {
	ctx, archive := newContext(t), config.ArchiveOptions{Location: filepath.Join(t.TempDir(), "archive")}
	old := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseTLS: useTLS, Archive: archive})
	oldClient, source := connectToCluster(t, old.GetClientOptions()), old.Nodes[0].DataDirectory
	_, err := oldClient.Put(ctx, "holder", []byte("kept"))
	require.NoError(t, err)
	if command == "restore" {
		source = t.TempDir()
		runCommand(ctx, t, listBackupArguments(old, source)...)
	} else {
		// recover cannot distinguish an archive before its first upload from an unmounted one.
		waitUntil(ctx, t, "the archive has records", func() bool { return getStatus(ctx, t, old.Nodes[0]).Archive.RestorableVersion > 0 })
	}
	_, err = old.WaitUntilConverged(ctx)
	require.NoError(t, err)
	require.NoError(t, old.Nodes[0].Terminate(ctx))

	arguments := []string{command, source, "--trust", old.TrustPath}
	if useTLS {
		arguments = append(arguments, "--ca-cert", filepath.Join(old.GetConfigDirectory(), pki.AuthorityFileName),
			"--ca-key", filepath.Join(old.GetConfigDirectory(), pki.AuthorityKeyFileName))
	}
	child, err := localcluster.StartSuccessor(ctx, localcluster.Options{
		Binary: binaryPath, Directory: t.TempDir(), NodeCount: 3, UseTLS: useTLS, Archive: archive, CreateCommand: arguments,
	}, old.Nodes[0])
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, child.Close()) })
	genesis, err := config.LoadGenesis(child.GetConfigDirectory())
	require.NoError(t, err)

	// The old admin's token is valid in both ledgers. Every client tries the shared address first.
	connectToFirstNode := func(cluster *localcluster.Cluster, ledgerID string) *client.Client {
		options := cluster.GetClientOptions()
		options.Token, options.PreferredEndpoint = old.GetClientOptions().Token, options.Endpoints[0]
		if !useTLS { // There is no credentials directory.
			options.LedgerID = ledgerID
		}
		return connectToCluster(t, options)
	}
	writeToBoth := func() {
		for range 3 {
			for value, connection := range map[string]*client.Client{"old-ledger": connectToFirstNode(old, genesis.Parent.LedgerID), "new-ledger": connectToFirstNode(child, genesis.LedgerID)} {
				_, err := connection.Put(ctx, "holder", []byte(value+strings.Repeat(".", 8<<10)))
				require.NoError(t, err)
			}
		}
		item, err := connectToFirstNode(child, genesis.LedgerID).Get(ctx, "holder")
		require.NoError(t, err)
		require.Contains(t, string(item.Value), "new-ledger")
	}
	waitForRefusal := func(cluster *localcluster.Cluster, foreignLedgerID string) {
		waitUntil(ctx, t, "a node refuses a peer of ledger "+foreignLedgerID, func() bool {
			return slices.ContainsFunc(cluster.Nodes, func(node *localcluster.Node) bool {
				return slices.ContainsFunc(strings.Split(node.ReadLogTail(), "\n"), func(line string) bool {
					return strings.Contains(line, "peer") && strings.Contains(line, foreignLedgerID)
				})
			})
		})
	}

	// The old nodes dial the new node 1. A client without Options.LedgerID learns it from its first response.
	waitForRefusal(old, genesis.LedgerID)
	writeToBoth()
	options := child.GetClientOptions()
	options.Token, options.Endpoints, options.LedgerID = old.GetClientOptions().Token, options.Endpoints[:1], ""
	options.DisableDiscovery = true // It must reach only the shared address.
	learner := connectToCluster(t, options)
	_, err = learner.Get(ctx, "holder")
	require.NoError(t, err)

	// The new nodes dial the old node 1, which serves clients again.
	require.NoError(t, child.Nodes[0].Terminate(ctx))
	require.NoError(t, old.Nodes[0].Start())
	require.NoError(t, old.WaitUntilReady(ctx))
	waitForRefusal(child, genesis.Parent.LedgerID)
	writeToBoth()
	_, err = learner.Put(ctx, "holder", []byte("new-ledger"))
	require.ErrorIs(t, err, client.ErrWrongLedger)
	for _, err = range learner.Watch(ctx, client.WatchOptions{IncludeProgress: true}) {
		break
	}
	require.ErrorIs(t, err, client.ErrWrongLedger)
	ledgerFlag := "--ledger-id=" + genesis.LedgerID
	if useTLS {
		ledgerFlag = "--credentials=" + child.AdminDirectory
	}
	for _, arguments := range [][]string{{"get", "holder"}, {"backup", t.TempDir()}} {
		require.Contains(t, runFailingCommand(ctx, t, 1, append(arguments, ledgerFlag, "--endpoints", child.Nodes[0].Endpoint)...), "wrong_ledger")
	}

	for ledgerID, foreignValue := range map[string]string{genesis.Parent.LedgerID: "new-ledger", genesis.LedgerID: "old-ledger"} {
		waitUntil(ctx, t, "the archive has chunks of ledger "+ledgerID, func() bool {
			paths, _ := filepath.Glob(filepath.Join(archive.Location, ledgerID, "ledger", "*.chunk"))
			return len(paths) >= 4
		})
		defer func() {
			for path, content := range readTree(t, filepath.Join(archive.Location, ledgerID)) {
				require.False(t, strings.Contains(content, foreignValue), "%s contains %s", path, foreignValue)
			}
		}()
	}
	stopAndAudit(ctx, t, old)
	require.NoError(t, child.Nodes[0].Start())
	stopAndAudit(ctx, t, child)
	for cluster, expected := range map[*localcluster.Cluster][2]int{old: {6, 0}, child: {0, 6}} {
		records := runCommand(ctx, t, "audit", "export", cluster.Nodes[0].GetLedgerDirectory())
		require.Equal(t, expected, [2]int{strings.Count(records, "old-ledger"), strings.Count(records, "new-ledger")})
		runCommand(ctx, t, "audit", "compare", "--allow-missing-attestations", "--archive", archive.Location, "--trust", cluster.TrustPath, cluster.Nodes[0].GetLedgerDirectory())
	}
}
