//go:build process

package tests

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// changingCluster runs the member commands as an operator does.
type changingCluster struct {
	*localcluster.Cluster
	t   *testing.T
	ctx context.Context
	// endpoints follows Nodes, for the writers.
	endpoints atomic.Pointer[[]string]
}

func startChangingCluster(t *testing.T, options localcluster.Options) *changingCluster {
	ctx := newContext(t)
	c := &changingCluster{Cluster: startCluster(ctx, t, options), t: t, ctx: ctx}
	c.endpoints.Store(new(c.GetEndpoints()))
	return c
}

func (c *changingCluster) runMember(expectedStatus int, arguments ...string) string {
	c.t.Helper()
	return runWithInput(c.ctx, c.t, expectedStatus, nil, append([]string{"member", "--cluster-dir", c.GetConfigDirectory()}, arguments...)...)
}

func (c *changingCluster) addNode(replacedID ledger.NodeID) *localcluster.Node {
	c.t.Helper()
	node, err := c.AddMember(c.ctx, replacedID)
	require.NoError(c.t, err)
	require.NoError(c.t, node.Start())
	c.endpoints.Store(new(c.GetEndpoints()))
	return node
}

// requireRemoved requires that a running node says why it does not serve, and then discards it.
func (c *changingCluster) requireRemoved(node *localcluster.Node) {
	c.t.Helper()
	waitUntil(c.ctx, c.t, "the node reports its removal", func() bool {
		status, err := node.GetStatus(c.ctx)
		return err == nil && status.Role == "removed" && !status.Ready && strings.Contains(status.Detail, "was removed from the cluster")
	})
	require.NoError(c.t, c.DiscardNode(node))
	c.endpoints.Store(new(c.GetEndpoints()))
}

// requireVoters waits for every change, and requires that Nodes are the voters.
func (c *changingCluster) requireVoters() client.MemberList {
	c.t.Helper()
	var list client.MemberList
	require.NoError(c.t, json.Unmarshal([]byte(c.runMember(0, "list", "--json", "--wait", "2m", "--timeout", "1m")), &list))
	require.Len(c.t, list.Members, len(c.Nodes))
	for index, member := range list.Members {
		require.Equal(c.t, c.Nodes[index].ID, member.ID)
		require.False(c.t, member.IsLearner)
	}
	return list
}

func (c *changingCluster) connectClient() *client.Client {
	options := c.GetClientOptions()
	options.Timeout = time.Minute
	connection, err := client.New(options)
	require.NoError(c.t, err)
	c.t.Cleanup(connection.Close)
	return connection
}

// startWriters writes distinct keys until the returned function is called, which returns those that were acknowledged.
func (c *changingCluster) startWriters() func() map[string]client.TransactionID {
	ctx, stop := context.WithCancel(c.ctx)
	var writers sync.WaitGroup
	var mutex sync.Mutex
	acknowledged, baseOptions := map[string]client.TransactionID{}, c.GetClientOptions()
	for writerIndex := range 4 {
		writers.Go(func() {
			for round := 0; ctx.Err() == nil; round++ {
				options := baseOptions
				options.Endpoints, options.Timeout = *c.endpoints.Load(), time.Second
				writer, err := client.New(options)
				for index := 0; index < 50 && err == nil; index++ {
					key := fmt.Sprintf("load/%d/%d/%d", writerIndex, round, index)
					var result client.Result
					if result, err = writer.Put(ctx, key, []byte(key)); err == nil {
						mutex.Lock()
						acknowledged[key] = result.TransactionID
						mutex.Unlock()
					}
					time.Sleep(2 * time.Millisecond)
				}
				writer.Close()
			}
		})
	}
	c.t.Cleanup(func() { stop(); writers.Wait() })
	return func() map[string]client.TransactionID {
		stop()
		writers.Wait()
		return acknowledged
	}
}

func (c *changingCluster) restartLeader() {
	c.t.Helper()
	leader, err := c.WaitForLeader(c.ctx)
	require.NoError(c.t, err)
	require.NoError(c.t, leader.Kill())
	require.NoError(c.t, leader.Start())
}

func TestClusterGrowsToSevenAndShrinksToOne(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t, localcluster.Options{NodeCount: 1, UseTLS: true})
	first, err := c.connectClient().Put(c.ctx, "first", []byte("value"))
	require.NoError(t, err)
	keptPath := filepath.Join(t.TempDir(), "kept.note")
	stopWriters := c.startWriters()

	for len(c.Nodes) < 7 {
		c.addNode(0)
		c.addNode(0)
		c.restartLeader()
		c.requireVoters()
	}
	runCommand(c.ctx, t, "checkpoint", "--trust", c.TrustPath, "--credentials", c.AdminDirectory, "--save-checkpoint", keptPath)
	for len(c.Nodes) > 1 {
		// The oldest node leads, so the only key of trust.json goes first.
		removed := c.Nodes[0]
		c.runMember(0, "transfer-leader", fmt.Sprint(removed.ID), "--timeout", "1m")
		c.runMember(0, "remove", fmt.Sprint(removed.ID), "--timeout", "1m")
		c.requireRemoved(removed)
		c.restartLeader()
		require.NoError(t, c.WaitUntilReady(c.ctx))
		c.requireVoters()
	}

	acknowledged, reader := stopWriters(), c.connectClient()
	t.Logf("%d writes were acknowledged", len(acknowledged))
	require.NotEmpty(t, acknowledged)
	for item, err := range reader.ScanAll(c.ctx, client.ScanOptions{Prefix: "load/"}) {
		require.NoError(t, err)
		if id, found := acknowledged[item.Key]; found {
			require.Equal(t, id, item.TransactionID, item.Key)
			delete(acknowledged, item.Key)
		}
	}
	require.Empty(t, acknowledged, "acknowledged writes were lost")

	receipt := runCommand(c.ctx, t, "receipt", "get", first.TransactionID.String(), "--credentials", c.AdminDirectory)
	runWithInput(c.ctx, t, 0, strings.NewReader(receipt), "receipt", "verify", "-", "--trust", c.TrustPath)
	runCommand(c.ctx, t, "checkpoint", "--trust", c.TrustPath, "--credentials", c.AdminDirectory, "--checkpoint", keptPath)
	stopAndAudit(c.ctx, t, c.Cluster)
	output := runCommand(c.ctx, t, "audit", "verify", c.Nodes[0].GetLedgerDirectory(), "--trust", c.TrustPath, "--checkpoint", keptPath, "--resume")
	require.Contains(t, output, ": [7]")
	output = runCommand(c.ctx, t, "audit", "members", c.Nodes[0].GetLedgerDirectory())
	require.Equal(t, 6+6+6, strings.Count(output, "\n"))
	require.Contains(t, output, `principal="admin" voters=[1] learners=[2]`)
}

func TestChangeThatLosesTheMajorityIsRefused(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t, localcluster.Options{NodeCount: 3})
	dead, admin := c.Nodes[2], c.connectClient()
	require.NoError(t, dead.Kill())
	for _, id := range []ledger.NodeID{1, 2} {
		_, err := admin.RemoveMember(c.ctx, id)
		require.ErrorIs(t, err, client.ErrChangeRefused)
		require.ErrorContains(t, err, "it would lose the majority")
	}
	_, err := admin.TransferLeadership(c.ctx, dead.ID)
	require.ErrorContains(t, err, "node 3 is down")
	c.runMember(1, "remove", "9")

	c.addNode(dead.ID)
	waitUntil(c.ctx, t, "the dead node is replaced", func() bool {
		list, err := admin.ListMembers(c.ctx)
		return err == nil && !list.IsChanging
	})
	// It missed its removal, and learns of it from the peers that refuse it.
	require.NoError(t, dead.Start())
	c.requireRemoved(dead)
	require.FileExists(t, filepath.Join(c.GetConfigDirectory(), "node-3", "removed"))
	list := c.requireVoters()
	reused := list.Members[0]
	reused.ID = dead.ID
	_, err = admin.AddMember(c.ctx, reused)
	require.ErrorContains(t, err, "IDs are never reused")
	stopAndAudit(c.ctx, t, c.Cluster)
}

func TestInvalidAdditionLeavesNoDirectory(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t, localcluster.Options{NodeCount: 1})
	existing := c.requireVoters().Members[0]
	// The test owns the addresses, in case an addition is wrongly accepted and the node dials them.
	var addresses [2]string
	for index := range addresses {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		addresses[index] = listener.Addr().String()
	}
	peerAddress, clientAddress := addresses[0], addresses[1]
	c.runMember(2, "add", "--peer-address", existing.PeerAddress, "--client-address", clientAddress)
	c.runMember(2, "add", "--peer-address", "no port", "--client-address", clientAddress)
	c.runMember(1, "replace", "5", "--peer-address", peerAddress, "--client-address", clientAddress)
	require.NoDirExists(t, filepath.Join(c.GetConfigDirectory(), "node-2"))
	c.runMember(1, "remove", "1")
	for body, expectedStatus := range map[string]int{
		fmt.Sprintf(`{"peer_address": %q, "client_address": %q, "voter": true}`, peerAddress, clientAddress):       http.StatusBadRequest,
		fmt.Sprintf(`{"peer_address": %q, "client_address": "/"}`, peerAddress):                                    http.StatusBadRequest,
		fmt.Sprintf(`{"peer_address": %q, "client_address": %q, "public_key": "key"}`, peerAddress, clientAddress): http.StatusConflict,
	} {
		require.Equal(t, expectedStatus, sendRequest(c.ctx, t, c.Nodes[0], http.MethodPut, "/v1/members/2", body).statusCode, body)
	}
	require.Equal(t, ledger.GenesisID.Version, c.requireVoters().Version)
}

func TestLearnerWithAnotherKeyDoesNotJoin(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t, localcluster.Options{NodeCount: 1})
	node, err := c.CreateNode()
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, c.RequestAddition(c.ctx, node, 0), "the command may be repeated")
	}
	require.NoDirExists(t, config.GetNodeDirectory(c.GetConfigDirectory(), 3))

	genesis, err := config.LoadGenesis(c.GetConfigDirectory())
	require.NoError(t, err)
	_, otherKey, err := genesis.GenerateMember(node.ID, rand.Reader)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(config.GetNodeDirectory(c.GetConfigDirectory(), node.ID), "signing.key"), []byte(otherKey), 0o600))
	require.NoError(t, node.Start())
	waitUntil(c.ctx, t, "the node exits", func() bool { return node.GetState() == localcluster.StateStopped })
	require.ErrorContains(t, node.Discard(), "another signing key")

	// A learner that never starts stops no write, and can be removed.
	putValue(c.ctx, t, c.Nodes[0], "key")
	c.runMember(1, "list", "--wait", "1ms")
	c.runMember(0, "remove", "2")
	c.requireVoters()
}

func TestChaosWithMembershipChanges(t *testing.T) {
	t.Parallel()
	output := runCommand(newContext(t), t, getChaosArguments(t.TempDir(), "--seed", "3", "--nodes", "3", "--members", "--duration", "3s")...)
	require.Regexp(t, `membership changes complete.*[1-9]\d* nodes were added`, output)
}

func TestNodeWithOutdatedMemberListRejoins(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t, localcluster.Options{NodeCount: 3})
	survivor := c.Nodes[0]
	for _, replaced := range []*localcluster.Node{c.Nodes[1], c.Nodes[2]} {
		c.addNode(replaced.ID)
		c.requireRemoved(replaced)
		c.requireVoters()
	}
	putValue(c.ctx, t, survivor, "key")

	// It now knows only its config.toml, whose other members are gone.
	require.NoError(t, survivor.Kill())
	require.NoError(t, survivor.WipeDisk())
	require.NoError(t, os.Remove(filepath.Join(c.GetConfigDirectory(), "node-1", "members.json")))
	require.NoError(t, survivor.Start())
	require.NoError(t, c.WaitUntilReady(c.ctx))
	requireValue(c.ctx, t, c.Nodes, "key")

	require.NoError(t, c.Stop(c.ctx))
	forEachNode(t, c.Nodes, (*localcluster.Node).ClearRuntimeDirectory, (*localcluster.Node).Start)
	require.NoError(t, c.WaitUntilReady(c.ctx))
	requireValue(c.ctx, t, c.Nodes, "key")
	stopAndAudit(c.ctx, t, c.Cluster)
}
