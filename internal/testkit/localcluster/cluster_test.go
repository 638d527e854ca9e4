package localcluster

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// mockVariable makes the test binary act as ledgerkv, with node 2 as the leader.
const mockVariable = "LEDGERKV_FAULT_TEST_MOCK"

func TestMain(m *testing.M) {
	if os.Getenv(mockVariable) == "" {
		os.Exit(m.Run())
	}
	run := map[string]func() error{"init": runMockInit, "serve": runMockServe, "parent": runMockParent}[os.Args[1]]
	if err := run(); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

func getFlagValue(name string) string {
	return os.Args[slices.Index(os.Args, name)+1]
}

// runMockInit stores each --member value as that node's configuration.
func runMockInit() error {
	for index, argument := range os.Args {
		if argument != "--member" {
			continue
		}
		id, _, _ := strings.Cut(os.Args[index+1], ",")
		directory := filepath.Join(getFlagValue("--output-dir"), "node-"+id)
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(directory, "config.toml"), []byte(os.Args[index+1]), 0o600); err != nil {
			return err
		}
	}
	return nil
}

func runMockServe() error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	member, err := os.ReadFile(getFlagValue("--config"))
	if err != nil {
		return err
	}
	fields := strings.Split(string(member), ",")
	id, _ := strconv.Atoi(fields[0])
	status := cluster.Status{
		NodeID: ledger.NodeID(id), Role: cluster.RoleFollower, LeaderID: 2, Term: 3, Ready: true,
		Committed: ledger.TransactionID{Term: 3, Version: 9}, Detail: strings.Join(os.Args, " "),
	}
	if status.NodeID == status.LeaderID {
		status.Role = cluster.RoleLeader
	}
	http.HandleFunc("/v1/status", func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(status) })
	http.HandleFunc("/crash", func(http.ResponseWriter, *http.Request) { go panic("mock invariant violated") })
	go func() { panic(http.ListenAndServe(fields[2], nil)) }()
	<-ctx.Done()
	return nil
}

// runMockParent starts a cluster, prints its address and runtime directory, and waits to be killed.
func runMockParent() error {
	started, err := StartCluster(context.Background(), Options{Binary: os.Args[0], Directory: os.Args[2], NodeCount: 1})
	if err != nil {
		return err
	}
	fmt.Println(started.Nodes[0].clientAddress, started.runtimeDirectory)
	time.Sleep(time.Minute)
	return started.Close()
}

func startMockCluster(t *testing.T) *Cluster {
	started, err := StartCluster(t.Context(), Options{
		Binary: os.Args[0], Directory: t.TempDir(), NodeCount: 3, UseProxies: true,
		Environment: []string{mockVariable + "=1", "GORACE=atexit_sleep_ms=0"},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, started.Close()) })
	return started
}

func TestProcessFaults(t *testing.T) {
	t.Parallel()
	local, ctx := startMockCluster(t), t.Context()
	leader, err := local.WaitForLeader(ctx)
	require.NoError(t, err)
	require.EqualValues(t, 2, leader.ID)
	status, err := leader.GetStatus(ctx)
	require.NoError(t, err)
	require.Regexp(t, `--peer-route 1=\S+ --peer-route 3=\S+$`, status.Detail)
	require.ErrorContains(t, leader.Start(), "has not been stopped")

	require.NoError(t, local.GetNode(1).Pause())
	require.Equal(t, StatePaused, local.GetNode(1).GetState())
	require.NoError(t, local.GetNode(3).Kill())
	shortContext, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	_, err = local.WaitForLeader(shortContext)
	require.ErrorIs(t, err, context.DeadlineExceeded, "a leader without a majority does not count")

	usageAfterKill := local.GetNode(3).GetUsage()
	require.NotZero(t, usageAfterKill.CPUTime)
	require.NotZero(t, usageAfterKill.PeakResidentBytes)
	require.NoError(t, local.GetNode(3).Start())
	committed, err := local.WaitUntilConverged(ctx)
	require.NoError(t, err)
	require.Equal(t, "3.9", committed.String())

	require.NoError(t, local.Stop(ctx), "a paused node also stops")
	require.Greater(t, local.GetNode(3).GetUsage().CPUTime, usageAfterKill.CPUTime)
}

func TestUnexpectedExitIsReportedWithItsLog(t *testing.T) {
	t.Parallel()
	local := startMockCluster(t)
	node := local.GetNode(1)
	if response, err := NewHTTPClient(node.credentials, false).Get(node.Endpoint + "/crash"); err == nil {
		response.Body.Close()
	}
	require.Eventually(t, func() bool { return node.GetState() == StateStopped }, time.Minute, time.Millisecond)
	require.Regexp(t, `(?s)node 1 exited unexpectedly.*mock invariant violated`, local.WaitUntilReady(t.Context()))
}

func TestDiskFaults(t *testing.T) {
	t.Parallel()
	node := startMockCluster(t).GetNode(1)
	require.ErrorContains(t, node.WipeDisk(), "has not been stopped")
	require.NoError(t, node.Kill())
	require.NoError(t, os.MkdirAll(node.GetLedgerDirectory(), 0o700))
	oldPath, newPath := filepath.Join(node.GetLedgerDirectory(), "old"), filepath.Join(node.DataDirectory, "new")
	syncMarkerPath := filepath.Join(node.runtimeDirectory, "witness")
	require.NoError(t, os.WriteFile(oldPath, nil, 0o600))
	require.ErrorIs(t, node.RestoreDisk(), os.ErrNotExist)
	require.NoError(t, node.SaveDisk())
	require.NoError(t, os.WriteFile(newPath, nil, 0o600))
	require.NoError(t, os.WriteFile(syncMarkerPath, nil, 0o600))

	require.NoError(t, node.RestoreDisk())
	require.FileExists(t, oldPath)
	require.NoFileExists(t, newPath)
	require.NoError(t, node.WipeDisk())
	require.NoFileExists(t, oldPath)
	require.FileExists(t, syncMarkerPath)
	require.NoError(t, node.ClearRuntimeDirectory())
	require.NoFileExists(t, syncMarkerPath)
}

func TestNodesDieWithTheirParent(t *testing.T) {
	t.Parallel()
	parent := exec.Command(os.Args[0], "parent", t.TempDir())
	parent.Env = append(os.Environ(), mockVariable+"=1")
	output, err := parent.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, parent.Start())
	var address, runtimeDirectory string
	_, err = fmt.Fscanln(bufio.NewReader(output), &address, &runtimeDirectory)
	require.NoError(t, parent.Process.Kill())
	require.Error(t, parent.Wait())
	require.NoError(t, err)
	require.Contains(t, runtimeDirectory, "ledgerkv-runtime-")
	require.NoError(t, os.RemoveAll(runtimeDirectory))
	require.Eventually(t, func() bool {
		listener, err := net.Listen("tcp", address)
		return err == nil && listener.Close() == nil
	}, time.Minute, 10*time.Millisecond)
}

func TestStartClusterRefusesBadOptions(t *testing.T) {
	_, err := StartCluster(t.Context(), Options{Directory: t.TempDir()})
	require.ErrorContains(t, err, "node count is 0")
	directory := t.TempDir()
	_, err = StartCluster(t.Context(), Options{Binary: filepath.Join(directory, "absent"), Directory: directory, NodeCount: 1})
	require.ErrorIs(t, err, os.ErrNotExist)
	_, err = StartCluster(t.Context(), Options{Directory: filepath.Dir(directory), NodeCount: 1})
	require.ErrorContains(t, err, "is not empty")
}

func TestNodeThatDoesNotListenLeavesAGoroutineDump(t *testing.T) {
	started := startMockCluster(t)
	node, path := started.Nodes[0], filepath.Join(started.GetConfigDirectory(), "node-1", "config.toml")
	require.NoError(t, errors.Join(node.Kill(), os.Remove(path), syscall.Mkfifo(path, 0o600), node.Start()))
	// This returns once the node has opened its configuration, and then keeps it reading.
	writer, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer func() { _ = writer.Close() }()

	require.NoError(t, started.DumpSilentNodes(time.Hour))
	require.Regexp(t, `(?s)node 1 runs, but does not listen.*SIGQUIT.*runMockServe`, fmt.Sprint(started.DumpSilentNodes(0)))
	require.Equal(t, StateRunning, started.Nodes[1].GetState())
}
