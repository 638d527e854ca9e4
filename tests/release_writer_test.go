//go:build process

package tests

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// releaseDirectoryMarker replaces the fixture's own path in its configuration files.
const releaseDirectoryMarker = "FIXTURE_DIRECTORY"

// releaseRequest is a request and its answer. ID is zero if a condition failed.
type releaseRequest struct {
	ClientID string `json:"client_id"`
	Number   uint64 `json:"number"`
	Key      string `json:"key"`
	// Value is nil for a delete.
	Value          []byte               `json:"value"`
	RequiresAbsent bool                 `json:"requires_absent"`
	ID             client.TransactionID `json:"id,omitzero"`
}

func (r releaseRequest) getTransaction() client.Transaction {
	transaction := client.Transaction{
		RequestID: client.RequestID{ClientID: r.ClientID, Number: r.Number},
		Writes:    []client.Write{{Key: r.Key, Value: r.Value, Delete: r.Value == nil}},
	}
	if r.RequiresAbsent {
		transaction.Conditions = []client.Condition{client.RequireAbsent(r.Key)}
	}
	return transaction
}

// releaseAnswers is answers.json: what the client was told while the fixture was written.
type releaseAnswers struct {
	Requests []releaseRequest `json:"requests"`
	// BackedUpCount requests preceded the backup.
	BackedUpCount int `json:"backed_up_count"`
}

// writeRelease returns a ZIP file with every stored format: the configuration and
// data of three killed nodes, their archive, a backup, a restored cluster, a
// receipt and a checkpoint.
func writeRelease(t *testing.T) []byte {
	ctx, directory := newContext(t), t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	archive := t.TempDir()
	c, err := localcluster.StartCluster(ctx, localcluster.Options{
		Binary: binaryPath, Directory: directory, NodeCount: 2, UseTLS: true, ChunkSizeBytes: 16 << 10, SnapshotInterval: 10,
		Archive: config.ArchiveOptions{Location: archive, LocalRetention: "0"},
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, c.Close()) }()
	runAsAdmin := func(arguments ...string) string {
		return runCommand(ctx, t, append(arguments, "--credentials", c.AdminDirectory, "--endpoints", strings.Join(c.GetEndpoints(), ","))...)
	}
	for _, name := range []string{"clerk", "revoked"} {
		runAsAdmin("principal", "add", name, "--grant", "read,write:container/", "--output-dir", getPath(name))
	}
	runAsAdmin("principal", "revoke", "revoked")
	added, err := c.AddMember(ctx, 0)
	require.NoError(t, err)
	require.NoError(t, added.Start())
	runAsAdmin("member", "list", "--wait", "2m", "--timeout", "1m")

	var answers releaseAnswers
	clerk := connectAsPrincipal(t, c, getPath("clerk"))
	sendRequests := func(count int) {
		for range count {
			index := len(answers.Requests)
			request := releaseRequest{
				ClientID: fmt.Sprintf("gate-%d", index%20), Number: uint64(index/20 + 1),
				Key: fmt.Sprintf("container/Å%d", index%37), RequiresAbsent: index%5 == 4,
			}
			if index%7 != 6 {
				request.Value = bytes.Repeat([]byte{0, 0xff, byte(index)}, index%30)
			}
			result, err := clerk.Commit(ctx, request.getTransaction())
			if request.ID = result.TransactionID; err != nil {
				require.ErrorIs(t, err, client.ErrConditionFailed)
			}
			answers.Requests = append(answers.Requests, request)
		}
	}
	sendRequests(330)
	answers.BackedUpCount = len(answers.Requests)
	require.NoError(t, os.Mkdir(getPath("backup"), 0o750))
	runAsAdmin("backup", getPath("backup"))
	runAsAdmin("checkpoint", "--trust", c.TrustPath, "--save-checkpoint", getPath("checkpoint.note"))
	require.NoError(t, os.WriteFile(getPath("receipt.json"), []byte(runAsAdmin("receipt", "get", answers.Requests[0].ID.String())), 0o600))
	restored, err := localcluster.StartCluster(ctx, localcluster.Options{
		Binary: binaryPath, Directory: getPath("restored"), NodeCount: 1, CreateCommand: []string{"restore", getPath("backup"), "--trust", c.TrustPath},
	})
	require.NoError(t, err)
	require.NoError(t, errors.Join(restored.Stop(ctx), restored.Close(), os.Remove(restored.Nodes[0].LogPath)))
	waitUntil(ctx, t, "a chunk is pruned and a snapshot is archived", func() bool {
		sendRequests(1)
		status, err := c.Nodes[0].GetStatus(ctx)
		return err == nil && status.Archive.PrunedVersion > 0 && status.Archive.SnapshotVersion > 0
	})

	// These are only in the write-ahead logs and the open chunks.
	sendRequests(30)
	_, err = c.WaitUntilConverged(ctx)
	require.NoError(t, err)
	forEachNode(t, c.Nodes, (*localcluster.Node).Kill)

	require.NoError(t, os.CopyFS(getPath("archive"), os.DirFS(archive)))
	require.NoError(t, os.Remove(getPath("config/ca.key")))
	for _, node := range c.Nodes {
		editFile(t, config.GetConfigPath(c.GetConfigDirectory(), node.ID), func(content []byte) []byte {
			return bytes.ReplaceAll(content, []byte(archive), []byte(releaseDirectoryMarker+"/archive"))
		})
		require.NoError(t, os.Remove(node.LogPath))
	}
	require.True(t, slices.ContainsFunc(answers.Requests, func(r releaseRequest) bool { return r.ID.IsZero() }), "no request was refused")
	encoded, err := json.Marshal(answers)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(getPath("answers.json"), encoded, 0o600))

	var content bytes.Buffer
	writer := zip.NewWriter(&content)
	require.NoError(t, writer.AddFS(os.DirFS(directory)))
	require.NoError(t, writer.Close())
	return content.Bytes()
}

// connectAsPrincipal uses the token in directory, and the cluster's current addresses and CA.
func connectAsPrincipal(t *testing.T, c *localcluster.Cluster, directory string) *client.Client {
	credentials, err := client.LoadCredentials(directory)
	require.NoError(t, err)
	options := c.GetClientOptions()
	options.Token, options.Timeout = credentials.Token, testTimeout
	return connectToCluster(t, options)
}
