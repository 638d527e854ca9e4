//go:build process

package tests

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// startPostgres returns the connection string of a new server, which listens only on a socket in a temporary directory.
func startPostgres(ctx context.Context, t *testing.T) string {
	programPaths, err := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	require.NoError(t, err)
	if len(programPaths) == 0 || exec.Command("/usr/bin/python3", "-c", "import psycopg").Run() != nil {
		t.Skip("needs the Debian packages postgresql and python3-psycopg")
	}
	// The path of a socket has at most 107 bytes, which t.TempDir can exceed.
	directory, err := os.MkdirTemp("", "pg")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	createCommand := func(program string, arguments ...string) *exec.Cmd {
		// PostgreSQL refuses to run as root, so it gets another user ID in a user namespace.
		prefix := []string{"--map-user=nobody", filepath.Join(filepath.Dir(programPaths[0]), program), "-D", filepath.Join(directory, "data")}
		return exec.CommandContext(ctx, "unshare", append(prefix, arguments...)...)
	}
	output, err := createCommand("initdb", "--no-sync", "--username=feed", "--encoding=UTF8", "--no-locale").CombinedOutput()
	require.NoError(t, err, "%s", output)
	server := createCommand("postgres", "-h", "", "-k", directory)
	server.Cancel = func() error { return server.Process.Signal(syscall.SIGQUIT) }
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Cancel(); _ = server.Wait() })
	connectionString := "user=feed dbname=postgres host=" + directory
	waitUntil(ctx, t, "PostgreSQL accepts queries", func() bool { return queryPostgres(ctx, connectionString, "SELECT 1") == "1\n" })
	return connectionString
}

// queryPostgres returns the rows of query, or nothing if it fails.
func queryPostgres(ctx context.Context, connectionString, query string) string {
	output, _ := exec.CommandContext(ctx, "psql", connectionString, "-XAtc", query).Output()
	return string(output)
}

func TestPostgresFeedStoresEachWriteOnce(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	database := startPostgres(ctx, t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseTLS: true})
	writer := connectToCluster(t, cluster.GetClientOptions())
	type feedProcess struct {
		*exec.Cmd
		stderr bytes.Buffer
		exited chan struct{}
	}
	startFeed := func(partition string) *feedProcess {
		feed := &feedProcess{Cmd: exec.CommandContext(ctx, "/usr/bin/python3", "-B", "../examples/postgres_feed.py", database, "event/", "--credentials", cluster.AdminDirectory, "--partition", partition)}
		feed.Env, feed.Stderr = append(os.Environ(), "PYTHONPATH=../python"), &feed.stderr
		require.NoError(t, feed.Start())
		feed.exited = make(chan struct{})
		go func() { _ = feed.Wait(); close(feed.exited) }()
		t.Cleanup(func() { _ = feed.Process.Kill(); <-feed.exited })
		return feed
	}
	var expectedRows strings.Builder
	eventCount := 0
	writeEvents := func() {
		for range 40 {
			eventCount++
			write := client.Write{Key: fmt.Sprintf("event/%d\x00é", eventCount%25), Value: []byte{0xff, byte(eventCount)}}
			if eventCount%7 == 0 {
				write.Value, write.Delete = nil, true
			}
			result, err := writer.Commit(ctx, client.Transaction{Writes: []client.Write{write, {Key: "container/1"}}})
			require.NoError(t, err)
			fmt.Fprintf(&expectedRows, "%d|%x|%x\n", result.TransactionID.Version, write.Key, write.Value)
		}
	}
	requireRows := func() {
		waitUntil(ctx, t, "the feeds have stored every write", func() bool {
			return queryPostgres(ctx, database, "SELECT count(DISTINCT version) FROM ledger_writes") == fmt.Sprintln(eventCount)
		})
		require.Equal(t, expectedRows.String(), queryPostgres(ctx, database, "SELECT version, encode(key, 'hex'), encode(value, 'hex') FROM ledger_writes ORDER BY version"))
	}

	startFeed("1/2")
	for _, node := range cluster.Nodes {
		feed := startFeed("0/2")
		writeEvents()
		requireRows()
		killNodes(t, node)
		writeEvents()
		require.NoError(t, feed.Process.Kill())
		startNodes(t, node)
		require.NoError(t, cluster.WaitUntilReady(ctx))
	}

	// Of two feeds with one cursor, the one that is second with a batch stops.
	exitMessages := make(chan string, 2)
	for range 2 {
		feed := startFeed("0/2")
		go func() { <-feed.exited; exitMessages <- feed.stderr.String() }()
	}
	waitUntil(ctx, t, "one feed has stopped", func() bool { writeEvents(); return len(exitMessages) > 0 })
	require.Contains(t, <-exitMessages, "another process has advanced the feed")
	requireRows()
}
