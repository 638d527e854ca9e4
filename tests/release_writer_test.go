//go:build process

package tests

import (
	"archive/zip"
	"bytes"
	"context"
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
	// Exchanges is empty before release 0.3.0, and Settings is nil below cluster version 3.
	Exchanges []releaseExchange `json:"exchanges,omitempty"`
	Settings  *releaseSettings  `json:"settings,omitempty"`
}

// releaseClientCount chosen IDs take turns.
const releaseClientCount = 20

// sendRequests sends count more requests, of which some are deletes and some are refused.
func (a *releaseAnswers) sendRequests(ctx context.Context, t *testing.T, sender *client.Client, count int) {
	for range count {
		index := len(a.Requests)
		request := releaseRequest{
			ClientID: fmt.Sprintf("gate-%d", index%releaseClientCount), Number: uint64(index/releaseClientCount + 1),
			Key: fmt.Sprintf("container/Å%d", index%37), RequiresAbsent: index%5 == 4,
		}
		if index%7 != 6 {
			request.Value = bytes.Repeat([]byte{0, 0xff, byte(index)}, index%30)
		}
		result, err := sender.Commit(ctx, request.getTransaction())
		if request.ID = result.TransactionID; err != nil {
			require.ErrorIs(t, err, client.ErrConditionFailed)
		}
		a.Requests = append(a.Requests, request)
	}
}

// encodeFixture returns a ZIP file with answers.json and the files in directory.
func (a *releaseAnswers) encodeFixture(t *testing.T, directory string) []byte {
	require.True(t, slices.ContainsFunc(a.Requests, func(r releaseRequest) bool { return r.ID.IsZero() }), "no request was refused")
	encoded, err := json.Marshal(a)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "answers.json"), encoded, 0o600))
	var content bytes.Buffer
	writer := zip.NewWriter(&content)
	require.NoError(t, writer.AddFS(os.DirFS(directory)))
	require.NoError(t, writer.Close())
	return content.Bytes()
}

// releaseKind is the history of a fixture's cluster. By default, this build creates it, and its nodes are killed.
type releaseKind struct {
	// With startsWithPreviousRelease, this build takes over before the backup, and finalizes after it, unless isUnfinalized.
	startsWithPreviousRelease, isUnfinalized bool
	isStopped                                bool
}

// writeRelease returns a ZIP file with every stored format: the configuration and
// data of three nodes, their archive, a backup, a restored cluster, a
// receipt, a checkpoint and outboxes.
func (k releaseKind) writeRelease(t *testing.T) []byte {
	ctx, directory := newContext(t), t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	archive, firstBinary := t.TempDir(), binaryPath
	if k.startsWithPreviousRelease {
		firstBinary = getPreviousBinary(t)
	}
	c, err := localcluster.StartCluster(ctx, localcluster.Options{
		Binary: firstBinary, Directory: directory, NodeCount: 2, UseTLS: true, ChunkSizeBytes: 16 << 10, SnapshotInterval: 10,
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
	for _, name := range []string{"gate", "crane"} {
		runAsAdmin("principal", "add", name, "--grant", "read,write", "--output-dir", getPath(name))
	}
	runAsAdmin("principal", "revoke", "revoked")
	added, err := c.AddMember(ctx, 0)
	require.NoError(t, err)
	require.NoError(t, added.Start())
	runAsAdmin("member", "list", "--wait", "2m", "--timeout", "1m")

	var answers releaseAnswers
	clerk := connectAsPrincipal(t, c, getPath("clerk"))
	sendRequests := func(count int) { answers.sendRequests(ctx, t, clerk, count) }
	writer := releaseWriter{cluster: c, directory: directory, answers: &answers}
	writer.sendLegacyEntry(ctx, t, "gate")
	sendRequests(165)
	if k.startsWithPreviousRelease {
		replaceBinaries(ctx, t, c, binaryPath, c.Nodes...)
	}
	writer.sendSessionRequests(ctx, t)
	sendRequests(165)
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
	if !k.isUnfinalized {
		finalizeUpgrade(ctx, t, c)
		writer.writeVersion3State(ctx, t, runAsAdmin)
	}
	// Only a saved fixture needs every client's toolchain. One kind for each cluster version has outboxes.
	if *releaseOutputDirectory != "" && (k == releaseKind{} || k.isUnfinalized) {
		writer.writeOutboxes(ctx, t)
	}
	sendRequests(30)
	waitUntil(ctx, t, "a chunk is pruned and a snapshot is archived", func() bool {
		sendRequests(1)
		status, err := c.Nodes[0].GetStatus(ctx)
		return err == nil && status.Archive.PrunedVersion > 0 && status.Archive.SnapshotVersion > 0
	})

	// These are only in the write-ahead logs and the open chunks.
	sendRequests(30)
	_, err = c.WaitUntilConverged(ctx)
	require.NoError(t, err)
	if k.isStopped {
		require.NoError(t, c.Stop(ctx))
	}
	forEachNode(t, c.Nodes, (*localcluster.Node).Kill)

	require.NoError(t, os.CopyFS(getPath("archive"), os.DirFS(archive)))
	require.NoError(t, os.Remove(getPath("config/ca.key")))
	for _, node := range c.Nodes {
		editFile(t, config.GetConfigPath(c.GetConfigDirectory(), node.ID), func(content []byte) []byte {
			return bytes.ReplaceAll(content, []byte(archive), []byte(releaseDirectoryMarker+"/archive"))
		})
		require.NoError(t, os.Remove(node.LogPath))
	}
	return answers.encodeFixture(t, directory)
}

// connectAsPrincipal uses the token in directory, and the cluster's current addresses and CA.
func connectAsPrincipal(t *testing.T, c *localcluster.Cluster, directory string) *client.Client {
	credentials, err := client.LoadCredentials(directory)
	require.NoError(t, err)
	options := c.GetClientOptions()
	options.Token, options.Timeout = credentials.Token, testTimeout
	return connectToCluster(t, options)
}
