//go:build process

package tests

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/backup"
	"hubbard.example/ledgerkv/internal/admin/recovery"
	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/internal/testkit/s3test"
	"hubbard.example/ledgerkv/ledger"
)

const terminalCount = 16

// acknowledgedWrite is a conditional put of a new key, so a second execution would be refused.
type acknowledgedWrite struct {
	transaction client.Transaction
	id          ledger.TransactionID
}

// terminalLoad writes until it is stopped, and records each acknowledgement.
type terminalLoad struct {
	stop   func()
	mutex  sync.Mutex
	writes []acknowledgedWrite
}

func connectToCluster(t *testing.T, options client.Options) *client.Client {
	t.Helper()
	connection, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	return connection
}

func startTerminalLoad(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, name string) *terminalLoad {
	ctx, cancel := context.WithCancel(ctx)
	var terminals sync.WaitGroup
	load := &terminalLoad{stop: func() { cancel(); terminals.Wait() }}
	for terminal := range terminalCount {
		connection := connectToCluster(t, cluster.GetClientOptions())
		terminals.Go(func() {
			clientID := fmt.Sprintf("%s-%d", name, terminal)
			for number := uint64(1); ctx.Err() == nil; number++ {
				key := fmt.Sprintf("%s/%d", clientID, number)
				transaction := client.Transaction{
					RequestID:  client.RequestID{ClientID: clientID, Number: number},
					Conditions: []client.Condition{client.RequireAbsent(key)},
					Writes:     []client.Write{{Key: key, Value: []byte(strings.Repeat(key, 25))}},
				}
				if result, err := connection.Commit(ctx, transaction); err == nil {
					load.mutex.Lock()
					load.writes = append(load.writes, acknowledgedWrite{transaction, result.TransactionID})
					load.mutex.Unlock()
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	t.Cleanup(load.stop)
	return load
}

func (l *terminalLoad) getWrites() []acknowledgedWrite {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.writes)
}

// waitForWrites returns all writes after count more were acknowledged.
func (l *terminalLoad) waitForWrites(ctx context.Context, t *testing.T, count int) []acknowledgedWrite {
	count += len(l.getWrites())
	waitUntil(ctx, t, "writes are acknowledged", func() bool { return len(l.getWrites()) >= count })
	return l.getWrites()
}

func runJSONCommand[Result any](ctx context.Context, t *testing.T, arguments ...string) (result Result) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(runCommand(ctx, t, append(arguments, "--json")...)), &result))
	return result
}

// runFailingCommand requires expectedStatus and returns all output.
func runFailingCommand(ctx context.Context, t *testing.T, expectedStatus int, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(ctx, binaryPath, arguments...)
	output, _ := command.CombinedOutput()
	require.Equal(t, expectedStatus, command.ProcessState.ExitCode(), "ledgerkv %v: %s", arguments, output)
	return string(output)
}

func listBackupArguments(cluster *localcluster.Cluster, location string, extra ...string) []string {
	arguments := []string{"backup", location, "--endpoints", strings.Join(cluster.GetEndpoints(), ",")}
	if cluster.AdminDirectory != "" {
		arguments = append(arguments, "--credentials", cluster.AdminDirectory)
	}
	return append(arguments, extra...)
}

func listDryRunArguments(t *testing.T, cluster *localcluster.Cluster, arguments ...string) []string {
	return append(arguments, "--trust", cluster.TrustPath, "--output-dir", filepath.Join(t.TempDir(), "cluster"), "--dry-run")
}

func startChildCluster(ctx context.Context, t *testing.T, parent *localcluster.Cluster, nodeCount int, command ...string) (*localcluster.Cluster, *ledger.Parent) {
	t.Helper()
	child := startCluster(ctx, t, localcluster.Options{NodeCount: nodeCount, UseTLS: parent.AdminDirectory != "", CreateCommand: append(command, "--trust", parent.TrustPath)})
	genesis, err := config.LoadGenesis(child.GetConfigDirectory())
	require.NoError(t, err)
	return child, genesis.Parent
}

// requireWritesThrough requires the effects, statuses and outcomes of the writes through lastID, and none of the later ones.
func requireWritesThrough(ctx context.Context, t *testing.T, connection *client.Client, writes []acknowledgedWrite, lastID ledger.TransactionID) {
	t.Helper()
	values := map[string][]byte{}
	for item, err := range connection.ScanAll(ctx, client.ScanOptions{}) {
		require.NoError(t, err)
		values[item.Key] = item.Value
	}
	for index, write := range writes {
		put, isKept := write.transaction.Writes[0], !write.id.IsAfter(lastID)
		require.Equal(t, isKept, bytes.Equal(put.Value, values[put.Key]), "key %s of %s", put.Key, write.id)
		if index%7 != 0 && index < len(writes)-2*terminalCount {
			continue
		}
		status, err := connection.GetTransactionStatus(ctx, write.id)
		require.NoError(t, err)
		require.Equal(t, map[bool]client.TransactionStatus{true: client.StatusCommitted, false: client.StatusInvalid}[isKept], status, write.id)
		retry, err := connection.Commit(ctx, write.transaction)
		if isKept && isOutcomeEvicted(writes, write.transaction.RequestID, lastID) && errors.Is(err, client.ErrRequestExpired) {
			continue
		} else if isKept {
			require.NoError(t, err, "retry of %s", write.id)
			require.Equal(t, write.id, retry.TransactionID)
			continue
		}
		require.ErrorIs(t, err, client.ErrLedgerRestored, "retry of %s", write.id)
		write.transaction.RequestID = client.RequestID{}
		retry, err = connection.Commit(ctx, write.transaction)
		require.NoError(t, err)
		require.True(t, retry.TransactionID.IsAfter(writes[len(writes)-1].id), "ID %s is not new", retry.TransactionID)
	}
}

// isOutcomeEvicted reports whether the client of id had gone beyond the 1,024 outcomes that a cluster retains for it by lastID, as it does in a slow test.
func isOutcomeEvicted(writes []acknowledgedWrite, id client.RequestID, lastID ledger.TransactionID) bool {
	return slices.ContainsFunc(writes, func(later acknowledgedWrite) bool {
		// The last request of a stopped terminal may have committed without an acknowledgement.
		return !later.id.IsAfter(lastID) && later.transaction.RequestID.ClientID == id.ClientID && later.transaction.RequestID.Number+1 >= id.Number+1024
	})
}

func getLastID(writes []acknowledgedWrite) (lastID ledger.TransactionID) {
	for _, write := range writes {
		if write.id.IsAfter(lastID) {
			lastID = write.id
		}
	}
	return lastID
}

// readTree returns the content of every file under directory.
func readTree(t *testing.T, directory string) map[string]string {
	files := map[string]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry os.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var content []byte
			content, err = os.ReadFile(path)
			files[path] = string(content)
		}
		return err
	}))
	return files
}

func TestBackupSurvivesCrashesAndRestoresEveryAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseTLS: true})
	load := startTerminalLoad(ctx, t, cluster, "gate")
	before := load.waitForWrites(ctx, t, 1500)

	var output bytes.Buffer
	command := exec.CommandContext(ctx, binaryPath, listBackupArguments(cluster, location, "--rate", "1MiB")...)
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	// Every node crashes in turn, so both the source and the leader do: during the snapshot, and during the ledger.
	for _, directory := range []string{"snapshot-files", "ledger"} {
		waitUntil(ctx, t, "the backup writes to "+directory, func() bool {
			paths, _ := filepath.Glob(filepath.Join(location, "*", directory, "0*"))
			return len(paths) > 0
		})
		require.NoError(t, command.Process.Signal(syscall.SIGSTOP))
		for _, node := range cluster.Nodes {
			require.NoError(t, node.Kill())
			require.NoError(t, node.Start())
			require.NoError(t, cluster.WaitUntilReady(ctx))
		}
		require.NoError(t, command.Process.Signal(syscall.SIGCONT))
	}
	require.NoError(t, command.Wait(), output.String())
	require.Contains(t, output.String(), "continuing on another node")
	dryRun := runJSONCommand[restore.Result](ctx, t, listDryRunArguments(t, cluster, "restore", location)...)
	require.False(t, getLastID(before).IsAfter(dryRun.Parent.TransactionID))
	require.Empty(t, dryRun.Warnings)

	before = load.waitForWrites(ctx, t, 100)
	second := runJSONCommand[backup.Result](ctx, t, listBackupArguments(cluster, location, "--trust", cluster.TrustPath)...)
	require.Greater(t, second.FirstVersion, dryRun.Parent.TransactionID.Version-200, "only the open chunk is copied again")
	load.waitForWrites(ctx, t, 100)
	load.stop()
	require.NoError(t, cluster.Stop(ctx))
	runCommand(ctx, t, "audit", "compare", "--archive", location, "--trust", cluster.TrustPath, cluster.Nodes[0].GetLedgerDirectory())

	child, parent := startChildCluster(ctx, t, cluster, 3, "restore", location)
	require.False(t, getLastID(before).IsAfter(parent.TransactionID))
	// The old admin's token stays valid, and request IDs are scoped to it.
	options := child.GetClientOptions()
	options.Token = cluster.GetClientOptions().Token
	requireWritesThrough(ctx, t, connectToCluster(t, options), load.getWrites(), parent.TransactionID)

	require.NoError(t, child.Nodes[0].Kill())
	require.NoError(t, child.Nodes[0].WipeDisk())
	require.NoError(t, child.Nodes[0].Start())
	startTerminalLoad(ctx, t, child, "scanner").waitForWrites(ctx, t, 1)
	third := runJSONCommand[backup.Result](ctx, t, listBackupArguments(child, location)...)
	require.NotEqual(t, second.LedgerID, third.LedgerID)
	require.Contains(t, runCommand(ctx, t, "audit", "verify", "--archive", location, "--trust", child.TrustPath), "continues ledger "+parent.LedgerID)
	require.Contains(t, runCommand(ctx, t, "audit", "verify", "--archive", location, "--trust", cluster.TrustPath, "--child", child.TrustPath), "was restored from this ledger")
}

func readDirectoryNames(directory string) (names []string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func TestRestoreToAVersionStartsALinkedLedger(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	admin := []string{"--credentials", cluster.AdminDirectory}
	gate := filepath.Join(t.TempDir(), "gate")
	runCommand(ctx, t, append(admin, "principal", "add", "gate-17", "--grant", "read,write", "--output-dir", gate)...)
	require.Contains(t, runFailingCommand(ctx, t, 1, "backup", location, "--credentials", gate), "permission_denied")
	load := startTerminalLoad(ctx, t, cluster, "gate")
	load.waitForWrites(ctx, t, 300)
	runCommand(ctx, t, listBackupArguments(cluster, location)...)
	chosen := getLastID(load.waitForWrites(ctx, t, 250))
	runCommand(ctx, t, append(admin, "principal", "revoke", "gate-17")...)
	load.waitForWrites(ctx, t, 300)
	load.stop()
	require.Positive(t, runJSONCommand[backup.Result](ctx, t, listBackupArguments(cluster, location)...).ReusedFileCount)

	restoreArguments := []string{"restore", location, "--to", fmt.Sprint(chosen.Version)}
	require.Contains(t, runCommand(ctx, t, listDryRunArguments(t, cluster, restoreArguments...)...), "it stays revoked")
	child, parent := startChildCluster(ctx, t, cluster, 3, restoreArguments...)
	require.Equal(t, chosen, parent.TransactionID)
	options := child.GetClientOptions()
	options.Token = cluster.GetClientOptions().Token
	connection, writes := connectToCluster(t, options), load.getWrites()

	// A session continues from an ID of the parent, unless the restore discarded it.
	first, key := writes[0], writes[0].transaction.Writes[0].Key
	connection.AdvanceSessionToken(chosen)
	item, err := connection.Get(ctx, key, client.Session)
	require.NoError(t, err)
	require.Equal(t, item.ReadAt, connection.GetSessionToken())
	stale := connectToCluster(t, options)
	stale.AdvanceSessionToken(getLastID(writes))
	_, err = stale.Get(ctx, key, client.Session)
	require.ErrorIs(t, err, client.ErrTransactionInvalid)

	history := runCommand(ctx, t, "history", key, "--json", "--credentials", child.AdminDirectory)
	require.Contains(t, history, fmt.Sprintf(`"transaction_id":"%s"`, first.id))
	require.Equal(t, first.id, item.TransactionID)
	requireWritesThrough(ctx, t, connection, writes, chosen)
	changed := writes[slices.IndexFunc(writes, func(write acknowledgedWrite) bool { return write.id == chosen })].transaction
	changed.Writes = []client.Write{{Key: "other"}}
	_, err = connection.Commit(ctx, changed)
	require.ErrorIs(t, err, client.ErrRequestConflict)
	_, err = connection.Put(ctx, "added", nil, client.RequireTransactionID(key, item.TransactionID))
	require.NoError(t, err)

	// A second restore still knows the first ledger's requests.
	runCommand(ctx, t, listBackupArguments(child, location)...)
	grandchild, _ := startChildCluster(ctx, t, child, 1, "restore", location)
	options = grandchild.GetClientOptions()
	options.Token = cluster.GetClientOptions().Token
	kept := slices.DeleteFunc(writes, func(write acknowledgedWrite) bool { return write.id.IsAfter(chosen) })
	requireWritesThrough(ctx, t, connectToCluster(t, options), kept, chosen)

	require.NoError(t, child.Nodes[1].Kill())
	require.NoError(t, child.Nodes[1].WipeDisk())
	require.NoError(t, child.Nodes[1].Start())
	stopAndAudit(ctx, t, child)
	replayed := runCommand(ctx, t, "audit", "replay", child.Nodes[1].GetLedgerDirectory(), "--to", fmt.Sprint(item.ReadAt.Version))
	original := runCommand(ctx, t, "audit", "replay", "--archive", location, "--ledger-id", parent.LedgerID, "--to", fmt.Sprint(chosen.Version))
	require.Equal(t, parent.KeyCount, uint64(strings.Count(original, "\n")))
	require.GreaterOrEqual(t, strings.Count(replayed, "\n"), strings.Count(original, "\n"))

	// Without the restored data, the nodes never start an empty ledger under these keys.
	for _, node := range child.Nodes {
		require.NoError(t, node.WipeDisk())
		require.NoError(t, node.ClearRuntimeDirectory())
		require.NoError(t, node.Start())
	}
	waitUntil(ctx, t, "a node reports the empty disks", func() bool {
		status, _ := child.Nodes[0].GetStatus(ctx)
		for _, member := range status.Members {
			if !member.Connected {
				return false
			}
		}
		return strings.Contains(fmt.Sprint(status), "neither this node nor a reachable peer has the restored data")
	})
}

func TestRestoreAuthenticatesItsSource(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	load := startTerminalLoad(ctx, t, cluster, "gate")
	load.waitForWrites(ctx, t, 500)
	load.stop()
	result := runJSONCommand[backup.Result](ctx, t, listBackupArguments(cluster, location)...)
	require.NoError(t, cluster.Stop(ctx))
	restoreArguments := func(extra ...string) []string {
		return listDryRunArguments(t, cluster, append([]string{"restore", location}, extra...)...)
	}
	expected := runJSONCommand[restore.Result](ctx, t, restoreArguments()...)
	require.Equal(t, result.SnapshotVersion, expected.SnapshotVersion)
	last := fmt.Sprint(result.LastID.Version)
	require.Contains(t, runFailingCommand(ctx, t, 1, restoreArguments("--to", last)...), "--include-unsigned")
	require.Contains(t, runCommand(ctx, t, restoreArguments("--to", last, "--include-unsigned")...), "without a signature")
	require.Contains(t, runFailingCommand(ctx, t, 1, restoreArguments("--to", "99999999")...), "the source ends at version "+last)
	require.Contains(t, runFailingCommand(ctx, t, 2, append(restoreArguments(), "--output-dir", location)...), "is never overwritten")

	// A snapshot that the ledger does not authenticate is replaced by a replay.
	files := readTree(t, location)
	paths := slices.Sorted(maps.Keys(files))
	findPath := func(part string) string {
		return paths[slices.IndexFunc(paths, func(path string) bool { return strings.Contains(path, part) })]
	}
	editObject := func(path string, edit func([]byte) []byte) {
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.WriteFile(path, edit([]byte(files[path])), 0o600))
	}
	for path, edit := range map[string]func([]byte) []byte{
		findPath("/snapshots/"): func(content []byte) []byte {
			return bytes.Replace(content, []byte(`"state_digest": "`), []byte(`"state_digest": "0`), 1)
		},
		findPath("/snapshot-files/"): func(content []byte) []byte { return append([]byte{0}, content[:len(content)-1]...) },
	} {
		editObject(path, edit)
		actual := runJSONCommand[restore.Result](ctx, t, restoreArguments()...)
		require.Zero(t, actual.SnapshotVersion)
		require.Len(t, actual.Warnings, 1)
		require.Equal(t, []string{expected.Parent.StateDigest, expected.Parent.TreeRoot}, []string{actual.Parent.StateDigest, actual.Parent.TreeRoot})
		editObject(path, func(content []byte) []byte { return content })
	}

	// Other keys under the same ledger ID did not sign these checkpoints.
	genesis, err := config.LoadGenesis(cluster.GetConfigDirectory())
	require.NoError(t, err)
	genesis.Members[0], _, err = genesis.GenerateMember(1, strings.NewReader(strings.Repeat("k", 32)))
	require.NoError(t, err)
	otherTrust := filepath.Join(t.TempDir(), "trust.json")
	require.NoError(t, os.WriteFile(otherTrust, genesis.GetRecord().Payload, 0o600))
	require.Contains(t, runFailingCommand(ctx, t, 1, append(restoreArguments(), "--trust", otherTrust)...), "not authentic")
}

func TestBackupToS3WithoutHistory(t *testing.T) {
	t.Parallel()
	location := s3test.StartServer(t).GetLocation("backups")
	credentials := []string{"--s3-credentials", s3test.WriteCredentialsFile(t, s3test.SecretAccessKey)}
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	load := startTerminalLoad(ctx, t, cluster, "gate")
	for range 3 {
		load.waitForWrites(ctx, t, 500)
		result := runJSONCommand[backup.Result](ctx, t, listBackupArguments(cluster, location, append(credentials, "--skip-history", "--keep-snapshots", "2")...)...)
		require.Greater(t, result.FirstVersion, result.SnapshotVersion-200)
	}
	load.stop()
	child, parent := startChildCluster(ctx, t, cluster, 1, append([]string{"restore", location}, credentials...)...)
	requireWritesThrough(ctx, t, connectToCluster(t, child.GetClientOptions()), load.getWrites(), parent.TransactionID)
}

func TestRestoreFromTheArchive(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), filepath.Join(t.TempDir(), "archive")
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, Archive: config.ArchiveOptions{Location: location, LocalRetention: "0"}})
	load := startTerminalLoad(ctx, t, cluster, "gate")
	load.waitForWrites(ctx, t, 600)
	var dryRun restore.Result
	waitUntil(ctx, t, "the archive has a snapshot and its signed record", func() bool {
		output, _ := exec.CommandContext(ctx, binaryPath, listDryRunArguments(t, cluster, "restore", location, "--json")...).Output()
		return json.Unmarshal(output, &dryRun) == nil && dryRun.SnapshotVersion > 0
	})
	require.Contains(t, runFailingCommand(ctx, t, 1, listBackupArguments(cluster, location)...), "a location of its own")
	load.stop()
	require.NoError(t, cluster.Stop(ctx))
	child, parent := startChildCluster(ctx, t, cluster, 1, "restore", location)
	requireWritesThrough(ctx, t, connectToCluster(t, child.GetClientOptions()), load.getWrites(), parent.TransactionID)
	runCommand(ctx, t, "audit", "verify", "--archive", location, "--trust", cluster.TrustPath, "--child", child.TrustPath)
}

func TestRestoreAndRecoverFollowTheMembers(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	first := cluster.Nodes[0]
	// An empty ledger has neither a key nor a snapshot.
	runCommand(ctx, t, listBackupArguments(cluster, location)...)
	empty, _ := startChildCluster(ctx, t, cluster, 1, "restore", location)
	_, err := newClient(t, empty.GetEndpoints()...).Put(ctx, "key", nil)
	require.NoError(t, err)
	stopAndAudit(ctx, t, empty)

	added, err := cluster.AddMember(ctx, first.ID)
	require.NoError(t, err)
	require.NoError(t, added.Start())
	members := newClient(t, added.Endpoint)
	waitUntil(ctx, t, "the first member is replaced", func() bool {
		status, err := members.GetStatus(ctx)
		return err == nil && len(status.Members) == 1 && status.LeaderID == added.ID
	})
	require.NoError(t, cluster.DiscardNode(first))
	load := startTerminalLoad(ctx, t, cluster, "gate")
	load.waitForWrites(ctx, t, 300)
	load.stop()
	runCommand(ctx, t, listBackupArguments(cluster, location, "--trust", cluster.TrustPath)...)
	require.NoError(t, added.Kill())
	restored := runJSONCommand[restore.Result](ctx, t, listDryRunArguments(t, cluster, "restore", location)...)
	command, tornCount := addFlagForTornLogs(ctx, t, cluster, []string{"recover", added.DataDirectory}, added)
	recovered := runJSONCommand[recovery.Result](ctx, t, listDryRunArguments(t, cluster, command...)...)
	require.Equal(t, tornCount > 0, recovered.MayLoseWrites)
	for _, parent := range []ledger.Parent{restored.Parent, recovered.Parent} {
		require.False(t, getLastID(load.getWrites()).IsAfter(parent.TransactionID))
	}
}

func TestBackupAndRecoverFromPrunedNodes(t *testing.T) {
	t.Parallel()
	archiveLocation, location := filepath.Join(t.TempDir(), "archive"), t.TempDir()
	c, _ := startArchivingCluster(t, archiveLocation)
	runCommand(c.ctx, t, listBackupArguments(c.Cluster, location)...)
	require.Contains(t, runCommand(c.ctx, t, "audit", "verify", "--archive", location, "--trust", c.TrustPath), "versions 1 to")
	waitUntil(c.ctx, t, "a snapshot is archived", func() bool { return c.getArchiveStatus(c.Nodes[0]).SnapshotVersion > 0 })
	require.NoError(t, c.Stop(c.ctx))
	// Pruned survivors alone have only their stores, which no signature covers.
	command := []string{"recover", c.Nodes[0].DataDirectory, c.Nodes[1].DataDirectory}
	require.Contains(t, runFailingCommand(c.ctx, t, 1, listDryRunArguments(t, c.Cluster, command...)...), "--accept-unsigned-state")
	signed := runJSONCommand[recovery.Result](c.ctx, t, listDryRunArguments(t, c.Cluster, append(command, "--history", archiveLocation)...)...)
	require.Contains(t, signed.Base, "the snapshot of version")
	require.Empty(t, signed.Warnings)
	child, parent := startChildCluster(c.ctx, t, c.Cluster, 1, append(command, "--accept-unsigned-state")...)
	require.Equal(t, signed.Parent.StateDigest, parent.StateDigest)
	require.EqualValues(t, c.writeCount+1, parent.KeyCount)
	parentLedger := filepath.Join(child.GetConfigDirectory(), recovery.ParentDirectoryName, "ledger")
	runCommand(c.ctx, t, "audit", "verify", parentLedger, "--archive", archiveLocation, "--trust", c.TrustPath, "--child", child.TrustPath)
}
