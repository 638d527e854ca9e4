//go:build process

package tests

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// successionSuffix ends the name of a fixture that writeSuccession wrote.
const successionSuffix = "-succession"

// writeSuccession returns a ZIP file with three killed nodes: "first", which a planned switch has fenced and
// superseded, "second", the standby that it promoted, and "standby", which follows "second". They use no TLS, so nothing in them expires.
func writeSuccession(t *testing.T) []byte {
	ctx, directory := newContext(t), t.TempDir()
	var answers releaseAnswers
	var clusters []*localcluster.Cluster
	startNode := func(name string, options localcluster.Options) *localcluster.Cluster {
		options.Binary, options.Directory, options.NodeCount = binaryPath, filepath.Join(directory, name), 1
		c, err := localcluster.StartCluster(ctx, options)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, c.Close()) })
		clusters = append(clusters, c)
		return c
	}
	first := startNode("first", localcluster.Options{ChunkSizeBytes: 16 << 10, SnapshotInterval: 100})
	second := startNode("second", localcluster.Options{StandbyOf: first})
	answers.sendRequests(ctx, t, newClient(t, first.GetEndpoints()...), 150)
	switchToStandby(ctx, t, first, second)
	waitUntilSuperseded(ctx, t, first.Nodes...)
	standby := startNode("standby", localcluster.Options{StandbyOf: second, CreateCommand: []string{"--succession-key", getSuccessionKeyPath(first)}})
	writer := newClient(t, second.GetEndpoints()...)
	answers.sendRequests(ctx, t, writer, 150)
	last, err := writer.Put(ctx, "end", nil)
	require.NoError(t, err)
	waitForStandby(ctx, t, last.TransactionID, standby.Nodes...)
	for _, c := range clusters {
		require.NoError(t, errors.Join(c.Nodes[0].Kill(), os.Remove(c.Nodes[0].LogPath)))
	}
	return answers.encodeFixture(t, directory)
}

// serveStoredNode runs the only node in directory at new addresses, and waits for nothing. It returns a client and the path of the log.
func serveStoredNode(ctx context.Context, t *testing.T, directory string) (_ *client.Client, logPath string) {
	addresses, release, err := localcluster.ReserveAddresses(2)
	require.NoError(t, err)
	log, err := os.Create(filepath.Join(directory, "node-1.log"))
	require.NoError(t, err)
	process := exec.CommandContext(ctx, binaryPath, append([]string{"serve", "--runtime-dir", t.TempDir(), "--peer-listen", addresses[0], "--client-listen", addresses[1]}, listNodeFlags(directory, 1)...)...)
	process.Stderr = log
	require.NoError(t, errors.Join(process.Start(), log.Close()))
	t.Cleanup(func() {
		_, _ = process.Process.Kill(), process.Wait()
		release()
	})
	return connectToCluster(t, client.Options{Endpoints: []string{"http://" + addresses[1]}, DisableDiscovery: true, Timeout: testTimeout}), log.Name()
}

// checkSuccession audits and serves the extracted result of writeSuccession.
func checkSuccession(t *testing.T, directory string) {
	ctx, answers := newContext(t), readReleaseAnswers(t, directory)
	getPath := func(name string) string { return filepath.Join(directory, name) }
	runCommand(ctx, t, "audit", "verify", getPath("first/node-1/ledger"), "--trust", getPath("first/config/trust.json"), "--child", getPath("second/config/trust.json"))
	runCommand(ctx, t, "audit", "verify", getPath("standby/node-1/ledger"), "--trust", getPath("second/config/trust.json"))

	second := startStoredCluster(ctx, t, localcluster.Options{Directory: getPath("second"), NodeCount: 1})
	writer := connectToCluster(t, second.Nodes[0].GetClientOptions())
	requireReleaseState(ctx, t, writer, answers.Requests)
	requireReleaseHistory(ctx, t, writer, "", answers.Requests)
	requireFirstAnswers(ctx, t, writer, answers.Requests)

	editFile(t, getPath("standby/config/node-1/standby.json"), func(content []byte) []byte {
		return regexp.MustCompile(`http://[0-9.:]+`).ReplaceAll(content, []byte(second.Nodes[0].Endpoint))
	})
	reader, standbyLogPath := serveStoredNode(ctx, t, getPath("standby"))
	answers.sendRequests(ctx, t, writer, 10)
	requireReleaseState(ctx, t, reader, answers.Requests)
	requireReleaseHistory(ctx, t, reader, "", answers.Requests)

	superseded, firstLogPath := serveStoredNode(ctx, t, getPath("first"))
	waitUntil(ctx, t, "the superseded node names its successor", func() bool {
		var status cluster.Status
		response, err := http.Get(superseded.GetEndpoints()[0] + "/v1/status")
		if err == nil {
			err = errors.Join(json.NewDecoder(response.Body).Decode(&status), response.Body.Close())
		}
		return err == nil && !status.Ready && status.Successor != nil
	})
	requireNoRepair(t, second.Nodes[0].LogPath, standbyLogPath, firstLogPath)
}
