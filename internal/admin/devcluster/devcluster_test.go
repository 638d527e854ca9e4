package devcluster

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

const (
	testTimeout   = 30 * time.Second
	testNodeCount = 3
)

// TestMain lets the test binary stand in for `ledgerkv serve` and `ledgerkv dev`.
func TestMain(m *testing.M) {
	switch {
	case len(os.Args) == 6 && os.Args[1] == "serve":
		if err := runMockServer(os.Args[3], os.Args[5]); err != nil {
			log.Fatal(err)
		}
	case len(os.Args) == 3 && os.Args[1] == "dev":
		log.Fatal(Run(context.Background(), Options{
			Executable: os.Args[0], Directory: os.Args[2], Logger: log.Default(),
			OnReady: func([]NodeStatus, bool) { fmt.Println("ready") },
		}))
	default:
		m.Run()
	}
}

// runMockServer answers with its process ID, and is not ready at first.
func runMockServer(configPath, dataDirectory string) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	nodeConfig, err := config.Load(configPath)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dataDirectory, 0o755); err != nil {
		return err
	}
	member, _ := nodeConfig.GetMember(nodeConfig.NodeID)
	readyTime := time.Now().Add(time.Duration(member.ID) * 50 * time.Millisecond)
	go func() {
		log.Fatal(http.ListenAndServe(member.ClientAddress, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			if time.Now().Before(readyTime) {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			fmt.Fprint(writer, os.Getpid())
		})))
	}()
	<-ctx.Done()
	log.Print("received SIGTERM")
	return nil
}

// getProcessID returns 0 unless a ready mock server answers at endpoint.
func getProcessID(endpoint string) int {
	response, err := http.Get(endpoint)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	processID, _ := strconv.Atoi(string(body))
	return processID
}

// newTestOptions reserves the ports of the cluster.
func newTestOptions(t *testing.T) Options {
	options := Options{Executable: os.Args[0], Directory: t.TempDir(), NodeCount: testNodeCount, Logger: log.New(t.Output(), "", 0)}
	var offsets []int
	for id := 1; id <= testNodeCount; id++ {
		offsets = append(offsets, id, peerPortOffset+id)
	}
	basePort, release, err := localcluster.ReserveBasePort(offsets...)
	require.NoError(t, err)
	t.Cleanup(release)
	options.BasePort = basePort
	return options
}

// startCluster returns once the cluster is ready. stop returns the result of Run.
func startCluster(t *testing.T, options Options, expectResumed bool) (nodes []NodeStatus, stop func() error) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	ready, done := make(chan bool), make(chan struct{})
	options.OnReady = func(statuses []NodeStatus, resumed bool) {
		nodes = statuses
		ready <- resumed
	}
	var err error
	go func() {
		defer close(done)
		err = Run(ctx, options)
	}()
	t.Cleanup(func() { <-done })
	select {
	case resumed := <-ready:
		require.Equal(t, expectResumed, resumed)
	case <-done:
		require.FailNow(t, "Run returned before the cluster was ready", "%v", err)
	}
	return nodes, func() error {
		cancel()
		<-done
		return err
	}
}

func TestClusterStartsStopsAndResumes(t *testing.T) {
	options := newTestOptions(t)
	nodes, stop := startCluster(t, options, false)
	require.Len(t, nodes, testNodeCount)
	for _, node := range nodes {
		require.Equal(t, fmt.Sprintf("http://127.0.0.1:%d", options.BasePort+int(node.ID)), node.Endpoint)
		require.Equal(t, node.ProcessID, getProcessID(node.Endpoint))
		require.DirExists(t, filepath.Join(config.GetNodeDirectory(options.Directory, node.ID), "data"))
	}
	require.ErrorContains(t, Run(t.Context(), options), "already running")

	require.NoError(t, syscall.Kill(nodes[0].ProcessID, syscall.SIGSTOP))
	require.NoError(t, stop())
	for _, node := range nodes {
		output, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		require.Contains(t, string(output), "received SIGTERM")
	}

	require.ErrorIs(t, Run(t.Context(), Options{Directory: options.Directory, NodeCount: 5}), ErrConflictingOptions)
	require.ErrorIs(t, Run(t.Context(), Options{Directory: options.Directory, BasePort: options.BasePort + 1}), ErrConflictingOptions)
	options.NodeCount, options.BasePort = 0, 0
	resumedNodes, _ := startCluster(t, options, true)
	require.Len(t, resumedNodes, testNodeCount)
	require.Equal(t, nodes[2].Endpoint, resumedNodes[2].Endpoint)
}

func TestKilledNodeIsReportedAndRestarted(t *testing.T) {
	options := newTestOptions(t)
	var report strings.Builder
	options.Logger = log.New(&report, "", 0)
	nodes, stop := startCluster(t, options, false)
	killed := nodes[1]
	require.NoError(t, syscall.Kill(killed.ProcessID, syscall.SIGKILL))
	require.Eventually(t, func() bool {
		processID := getProcessID(killed.Endpoint)
		return processID != 0 && processID != killed.ProcessID
	}, testTimeout, 10*time.Millisecond)
	require.Equal(t, nodes[0].ProcessID, getProcessID(nodes[0].Endpoint))
	require.NoError(t, stop())
	require.Contains(t, report.String(), fmt.Sprintf("node 2 (process %d) exited (signal: killed)", killed.ProcessID))
	require.Contains(t, report.String(), "node 2 restarted")
}

func TestPortInUseCreatesNothing(t *testing.T) {
	options := newTestOptions(t)
	listener, err := net.Listen("tcp", newMember(2, options.BasePort).PeerAddress)
	require.NoError(t, err)
	defer listener.Close()
	err = Run(t.Context(), options)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	require.ErrorContains(t, err, listener.Addr().String())
	require.NoFileExists(t, config.GetTrustPath(options.Directory))
}

func TestStartupFailureShowsLogAndStopsOtherNodes(t *testing.T) {
	options := newTestOptions(t)
	members, err := createCluster(options)
	require.NoError(t, err)
	nodeDirectory := config.GetNodeDirectory(options.Directory, 2)
	require.NoError(t, os.WriteFile(filepath.Join(nodeDirectory, "data"), nil, 0o644))
	require.NoError(t, os.WriteFile(filepath.Join(nodeDirectory, "serve.log"), []byte("earlier run\n"), 0o644))

	err = Run(t.Context(), options)
	require.ErrorContains(t, err, "node 2 exited during startup (exit status 1)")
	require.ErrorContains(t, err, "not a directory")
	require.NotContains(t, err.Error(), "earlier run")
	require.NoError(t, checkPortsFree(members))
}

func TestClusterOutsideLoopbackIsRefused(t *testing.T) {
	directory := t.TempDir()
	members := []config.Member{{ID: 1, PeerAddress: "192.0.2.1:7501", ClientAddress: "127.0.0.1:7401"}}
	require.NoError(t, provision.WriteCluster(directory, provision.ClusterOptions{Name: "remote", Members: members, Insecure: true}))
	_, err := loadMembers(Options{Directory: directory})
	require.ErrorContains(t, err, "192.0.2.1:7501 is not on loopback")
}

func TestNodesDieWithKilledParent(t *testing.T) {
	options := newTestOptions(t)
	members, err := createCluster(options)
	require.NoError(t, err)
	parent := exec.CommandContext(t.Context(), os.Args[0], "dev", options.Directory)
	stdout, err := parent.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, parent.Start())
	line, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "ready\n", line)

	require.NoError(t, parent.Process.Kill())
	require.ErrorContains(t, parent.Wait(), "killed")
	require.Eventually(t, func() bool { return checkPortsFree(members) == nil }, testTimeout, 10*time.Millisecond)
}
