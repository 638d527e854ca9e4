//go:build process

package tests

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/recovery"
	"hubbard.example/ledgerkv/internal/base/buildinfo"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const releaseNodeCount = 3

var releaseOutputDirectory = flag.String("write-release", "", "save this build's stored formats as new ZIP files in this directory")

// A file in testdata/releases is never changed or removed: a build that fails on it needs a migration.
func TestDataOfEveryReleaseOpens(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/releases/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			checkFixture(t, strings.TrimSuffix(path, ".zip"), content)
		})
	}
}

func TestDataOfThisBuildOpens(t *testing.T) {
	t.Parallel()
	for suffix, writeFixture := range map[string]func(*testing.T) []byte{
		"-killed":   releaseKind{}.writeRelease,
		"-stopped":  releaseKind{isStopped: true}.writeRelease,
		"-upgraded": releaseKind{startsWithPreviousRelease: true}.writeRelease,
		fmt.Sprint("-at-version-", previousClusterVersion): releaseKind{startsWithPreviousRelease: true, isUnfinalized: true}.writeRelease,
		successionSuffix: writeSuccession,
	} {
		name := buildinfo.Version + suffix
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			content := writeFixture(t)
			if checkFixture(t, name, content); *releaseOutputDirectory != "" && !t.Failed() {
				path := filepath.Join(*releaseOutputDirectory, name+".zip")
				require.NoFileExists(t, path)
				require.NoError(t, os.WriteFile(path, content, 0o600))
			}
		})
	}
}

func checkFixture(t *testing.T, name string, content []byte) {
	if strings.HasSuffix(name, successionSuffix) {
		checkSuccession(t, extractFiles(t, content))
	} else {
		checkRelease(t, extractRelease(t, content))
	}
}

// checkRelease audits, serves and restores the extracted result of writeRelease.
func checkRelease(t *testing.T, directory string) {
	ctx := newContext(t)
	getPath := func(name string) string { return filepath.Join(directory, name) }
	answers := readReleaseAnswers(t, directory)

	trust := getPath("config/trust.json")
	runCommand(ctx, t, "receipt", "verify", getPath("receipt.json"), "--trust", trust)
	auditLedger := func(ledgerDirectory string) {
		runCommand(ctx, t, "audit", "verify", ledgerDirectory, "--archive", getPath("archive"), "--trust", trust, "--checkpoint", getPath("checkpoint.note"))
	}
	auditLedger(getPath("node-3/ledger"))
	runCommand(ctx, t, "audit", "verify", "--archive", getPath("backup"), "--trust", trust, "--child", getPath("restored/config/trust.json"))

	// The unmigrated directories are survivors, whose last writes are only in their logs.
	recovery := runJSONCommand[recovery.Result](ctx, t, "recover", getPath("node-1"), getPath("node-3"), "--history", getPath("archive"), "--accept-unmarked-log",
		"--trust", trust, "--output-dir", getPath("recovered"), "--dry-run")
	for _, request := range answers.Requests {
		require.False(t, request.ID.IsAfter(recovery.Parent.TransactionID), "recover keeps transaction %s", request.ID)
	}

	c := startMigratedCluster(ctx, t, localcluster.Options{Directory: directory, NodeCount: releaseNodeCount, UseTLS: true})
	clerk := connectAsPrincipal(t, c, getPath("clerk"))
	requireReleaseState(ctx, t, clerk, answers.Requests)
	requireReleaseHistory(ctx, t, clerk, "clerk", answers.Requests)
	_, err := connectAsPrincipal(t, c, getPath("revoked")).Get(ctx, answers.Requests[0].Key)
	require.ErrorIs(t, err, client.ErrUnauthenticated)
	requireFirstAnswers(ctx, t, clerk, answers.Requests)
	requireReleaseExchanges(ctx, t, c, directory, answers)
	finalizeUpgrade(ctx, t, c)
	requireReleaseState(ctx, t, clerk, answers.Requests)
	requireReleaseExchanges(ctx, t, c, directory, answers)
	requireReleaseOutboxes(ctx, t, c, directory)
	if answers.Settings != nil {
		requireReleaseSettings(ctx, t, c, answers.Settings)
	}
	_, err = clerk.Put(ctx, "container/new", []byte("value"))
	require.NoError(t, err)
	_, err = c.WaitUntilConverged(ctx)
	require.NoError(t, err)
	require.NoError(t, c.Stop(ctx))
	for _, node := range c.Nodes {
		auditLedger(node.GetLedgerDirectory())
		requireNoRepair(t, node.LogPath)
	}

	restored := startMigratedCluster(ctx, t, localcluster.Options{Directory: getPath("restored"), NodeCount: 1})
	requireReleaseState(ctx, t, newClient(t, restored.GetEndpoints()...), answers.Requests[:answers.BackedUpCount])
	finalizeUpgrade(ctx, t, restored)
	stopAndAudit(ctx, t, restored)

	child, _ := startChildCluster(ctx, t, c, 1, "restore", getPath("backup"))
	requireReleaseState(ctx, t, connectAsPrincipal(t, child, getPath("clerk")), answers.Requests[:answers.BackedUpCount])
}

// requireFirstAnswers repeats the last request of each client.
func requireFirstAnswers(ctx context.Context, t *testing.T, sender *client.Client, requests []releaseRequest) {
	for _, request := range requests[len(requests)-releaseClientCount:] {
		result, err := sender.Commit(ctx, request.getTransaction())
		require.Equal(t, request.ID, result.TransactionID, "a retry has its first answer: %v", err)
		require.Equal(t, request.ID.IsZero(), err != nil, "%v", err)
	}
}

func requireNoRepair(t *testing.T, logPaths ...string) {
	for _, path := range logPaths {
		log, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotRegexp(t, `msg="[^"]*(damage|repair|rebuilt)`, string(log), "a node must open its own files, not replace them")
	}
}

func readReleaseAnswers(t *testing.T, directory string) (answers releaseAnswers) {
	encoded, err := os.ReadFile(filepath.Join(directory, "answers.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &answers))
	return answers
}

// loadRelease is extractRelease for a file in testdata/releases.
func loadRelease(t *testing.T, name string) string {
	content, err := os.ReadFile(filepath.Join("testdata/releases", name+".zip"))
	require.NoError(t, err)
	return extractRelease(t, content)
}

// extractFiles returns a directory with the files of the ZIP file content.
func extractFiles(t *testing.T, content []byte) string {
	directory := t.TempDir()
	files, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(directory, files))
	require.NoError(t, fs.WalkDir(files, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return os.Chmod(filepath.Join(directory, name), 0o700)
	}))
	return directory
}

// extractRelease returns a directory with the files of content, ready to be served.
func extractRelease(t *testing.T, content []byte) string {
	directory := extractFiles(t, content)
	// Certificates expire, so a new CA replaces them, after a check of their names.
	configDirectory := filepath.Join(directory, "config")
	genesis, err := config.LoadGenesis(configDirectory)
	require.NoError(t, err)
	authority, _, err := pki.NewAuthority("release test")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(configDirectory, "admin", "ca.crt"), authority.EncodeCertificates(), 0o600))
	for id := ledger.NodeID(1); id <= releaseNodeCount; id++ {
		nodeDirectory := config.GetNodeDirectory(configDirectory, id)
		released, err := pki.ReadCertificates(filepath.Join(nodeDirectory, "node.crt"))
		require.NoError(t, err)
		require.Equal(t, pki.GetNodeURI(genesis.LedgerID, id).String(), released[0].URIs[0].String())
		pair, err := authority.IssueNodeCertificate(genesis.LedgerID, id, []string{"127.0.0.1"}, time.Hour)
		require.NoError(t, err)
		for name, content := range map[string][]byte{"ca.crt": authority.EncodeCertificates(), "node.crt": pair.Certificate, "node.key": pair.Key} {
			require.NoError(t, os.WriteFile(filepath.Join(nodeDirectory, name), content, 0o600))
		}
		editFile(t, config.GetConfigPath(configDirectory, id), func(content []byte) []byte {
			return bytes.ReplaceAll(content, []byte(releaseDirectoryMarker), []byte(directory))
		})
	}
	return directory
}

func requireReleaseState(ctx context.Context, t *testing.T, reader *client.Client, requests []releaseRequest) {
	expected, actual := map[string]string{}, map[string]string{}
	for _, request := range requests {
		switch {
		case request.ID.IsZero():
		case request.Value == nil:
			delete(expected, request.Key)
		default:
			expected[request.Key] = string(request.Value)
		}
	}
	for item, err := range reader.ScanAll(ctx, client.ScanOptions{Prefix: "container/"}) {
		require.NoError(t, err)
		actual[item.Key] = string(item.Value)
	}
	require.Equal(t, expected, actual)
}

func requireReleaseHistory(ctx context.Context, t *testing.T, reader *client.Client, principal string, requests []releaseRequest) {
	expected := map[string][]client.TransactionID{}
	for _, request := range slices.Backward(requests) {
		if !request.ID.IsZero() {
			expected[request.Key] = append(expected[request.Key], request.ID)
		}
	}
	for key, expectedIDs := range expected {
		var ids []client.TransactionID
		for entry, err := range reader.IterateHistory(ctx, key, client.HistoryOptions{}) {
			require.NoError(t, err)
			require.Equal(t, principal, entry.Principal)
			ids = append(ids, entry.TransactionID)
		}
		require.Equal(t, expectedIDs, ids, "history of %q", key)
	}
}
