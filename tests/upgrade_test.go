//go:build process

package tests

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// incompatibilityMessages are logged by a node that cannot read a peer's message or its own files.
const incompatibilityMessages = "dropped a message|damage|rebuilt|not serving"

func TestUpgradeUnderLoadCanGoBackUntilFinalized(t *testing.T) {
	t.Parallel()
	oldBinary := getPreviousBinary(t)
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{
		Binary: oldBinary, NodeCount: 3, UseTLS: true, ChunkSizeBytes: 4 << 10, SnapshotInterval: 40, Archive: config.ArchiveOptions{Location: t.TempDir()},
	})
	stopCounters := startCounters(ctx, t, c)
	replaceBinaries(ctx, t, c, binaryPath, c.Nodes[0])
	runEachAsLeader(ctx, t, c)
	requireArchiveProgress(ctx, t, c)
	// This build recovers the unfinished files of the previous release.
	c.Nodes[1].SetBinary(binaryPath)
	require.NoError(t, errors.Join(c.Nodes[1].Kill(), c.Nodes[1].Start(), c.WaitUntilReady(ctx)))
	runEachAsLeader(ctx, t, c)
	require.Contains(t, runUpgradeCommand(ctx, t, c, 0, "status"), "An upgrade is in progress")
	require.Contains(t, runUpgradeCommand(ctx, t, c, 1, "finalize"), "node 3 runs ledgerkv "+previousRelease)
	options := c.GetClientOptions()
	options.Endpoints, options.Timeout = options.Endpoints[:1], testTimeout
	_, err := connectToCluster(t, options).FinalizeUpgrade(ctx, ledger.MaxClusterVersion)
	require.ErrorContains(t, err, "node 3 runs ledgerkv "+previousRelease)
	_, err = connectToCluster(t, options).Add(ctx, "sum", client.Addition{Delta: 1})
	require.NoError(t, err)
	_, err = connectToCluster(t, options).FindTransactionID(ctx, time.Now().Add(100*time.Millisecond))
	require.NoError(t, err)

	replaceBinaries(ctx, t, c, binaryPath, c.Nodes[2])
	runEachAsLeader(ctx, t, c)
	require.Contains(t, runUpgradeCommand(ctx, t, c, 0, "status"), "The cluster version is 2. A finalize step is pending")
	require.Contains(t, runUpgradeCommand(ctx, t, c, 0, "finalize", "--dry-run"), "ready")
	clerk := filepath.Join(t.TempDir(), "clerk")
	runCommand(ctx, t, "principal", "add", "clerk", "--grant", "read,write", "--output-dir", clerk, "--credentials", c.AdminDirectory)
	require.Contains(t, runUpgradeCommand(ctx, t, c, 1, "finalize", "--credentials", clerk), "permission_denied")
	replaceBinaries(ctx, t, c, oldBinary, c.Nodes...)
	requireArchiveProgress(ctx, t, c)
	output, err := exec.CommandContext(ctx, oldBinary, "audit", "verify", "--archive", c.Archive.Location.String(), "--trust", c.TrustPath, "--allow-unsigned").CombinedOutput()
	require.NoError(t, err, "%s", output)

	replaceBinaries(ctx, t, c, binaryPath, c.Nodes...)
	finalizeUpgrade(ctx, t, c)
	require.Contains(t, runUpgradeCommand(ctx, t, c, 0, "finalize"), "unchanged")
	_, err = connectToCluster(t, options).Add(ctx, "sum", client.Addition{Delta: 1})
	require.NoError(t, err)
	require.Contains(t, runUpgradeCommand(ctx, t, c, 1, "finalize", "--cluster-version", "2"), "cannot go back")
	requireArchiveProgress(ctx, t, c)
	stopCounters()
	waitUntilFilesAreEqual(ctx, t, c)
	stopAndAudit(ctx, t, c)
	requireNoLogMessage(t, c, incompatibilityMessages+"|repair")
	requireOldBinaryRefusesDirectory(ctx, t, c.Nodes[0])
}

// requireArchiveProgress requires that every node finds what is committed now in the archive, without an alarm.
func requireArchiveProgress(ctx context.Context, t *testing.T, c *localcluster.Cluster) {
	t.Helper()
	version := getStatus(ctx, t, c.Nodes[0]).Committed.Version
	for _, node := range c.Nodes {
		waitUntil(ctx, t, "the committed records are archived", func() bool {
			archive := getStatus(ctx, t, node).Archive
			require.Empty(t, archive.Alarms)
			return archive.ArchivedVersion >= version
		})
	}
}

func TestUpgradeCopiesStateBetweenBuilds(t *testing.T) {
	t.Parallel()
	for name, isTargetOld := range map[string]bool{"from new to old": true, "from old to new": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startStorageClusterWithOptions(t, localcluster.Options{Binary: getPreviousBinary(t)})
			upgraded := c.Nodes[2:]
			if isTargetOld {
				upgraded = c.Nodes[:2]
			}
			replaceBinaries(c.ctx, t, c.Cluster, binaryPath, upgraded...)
			c.writeKeys(baseWriteCount)
			// The leader's active WAL segment may cover one absence of the target.
			waitUntil(c.ctx, t, "the target has copied deltas", func() bool {
				c.stopTarget()
				c.writeKeys(baseWriteCount / 2)
				c.trimWALs(c.Nodes[:2]...)
				require.NoError(t, errors.Join(c.target.Start(), c.WaitUntilReady(c.ctx)))
				return c.getMetric(formatRepairSeries("catch_up")) > 0
			})

			forEachNode(t, c.Nodes[2:], (*localcluster.Node).Kill, (*localcluster.Node).WipeDisk, (*localcluster.Node).Start)
			c.waitForMetric(formatRepairSeries("catch_up"))
			c.stopTarget()
			flipMiddleByte(t, c.listFiles("ledger/*.chunk")[0])
			require.NoError(t, c.target.Start())
			c.waitForMetric(formatRepairSeries("chunk"))
			c.requireRecovery()
			requireNoLogMessage(t, c.Cluster, "dropped a message|rebuilt|not serving")
			for _, path := range c.listFiles("snapshots/*.delta") {
				expected, err := os.ReadFile(path)
				require.NoError(t, err)
				if actual, err := os.ReadFile(filepath.Join(c.Nodes[0].GetSnapshotDirectory(), filepath.Base(path))); !errors.Is(err, os.ErrNotExist) {
					require.True(t, bytes.Equal(expected, actual), "%s differs between the builds", path)
				}
			}
		})
	}
}

func TestUpgradeSurvivesCrashes(t *testing.T) {
	t.Parallel()
	oldBinary := getPreviousBinary(t)
	for name, killsAll := range map[string]bool{"of the leader": false, "of all nodes": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx := newContext(t)
			c := startCluster(ctx, t, localcluster.Options{Binary: oldBinary, NodeCount: 3, UseProxies: true, ChunkSizeBytes: 2 << 10, SnapshotInterval: 15})
			stopCounters := startCounters(ctx, t, c)
			// Each build recovers the unfinished files of the other.
			for _, binary := range []string{binaryPath, oldBinary, binaryPath} {
				for _, node := range c.Nodes {
					node.SetBinary(binary)
					require.NoError(t, errors.Join(node.Kill(), node.Start(), c.WaitUntilReady(ctx)))
				}
			}

			// The delay separates the steps of the finalization, so that a crash falls between them.
			c.Network.GetAllLinks().SetDelay(10*time.Millisecond, 0)
			requestContext, stopRequests := context.WithCancel(ctx)
			defer stopRequests()
			admin := newClient(t, c.GetEndpoints()...)
			var requests sync.WaitGroup
			requests.Go(func() {
				for timing.SleepContext(requestContext, 10*time.Millisecond) {
					_, _ = admin.FinalizeUpgrade(requestContext, ledger.MaxClusterVersion)
				}
			})
			for _, raisedCount := range []int{1, len(c.Nodes)} {
				var crashed []*localcluster.Node
				waitUntil(ctx, t, "nodes have raised their minimum cluster version", func() bool {
					crashed = slices.DeleteFunc(slices.Clone(c.Nodes), func(node *localcluster.Node) bool {
						content, _ := os.ReadFile(filepath.Join(node.DataDirectory, "identity.json"))
						return bytes.Contains(content, fmt.Appendf(nil, `"format_version":%d,`, previousClusterVersion))
					})
					return len(crashed) >= raisedCount
				})
				if crashed = crashed[:1]; killsAll {
					crashed = c.Nodes
				}
				forEachNode(t, crashed, (*localcluster.Node).Kill)
				stopRequests()
				if raisedCount == len(c.Nodes) {
					requireOldBinaryRefusesDirectory(ctx, t, crashed[0])
				}
				forEachNode(t, crashed, (*localcluster.Node).Start)
			}
			requests.Wait()
			require.NoError(t, c.WaitUntilReady(ctx))
			waitUntil(ctx, t, "the upgrade completes without another request", func() bool { return getStatus(ctx, t, c.Nodes[0]).ClusterVersion == ledger.MaxClusterVersion })
			forEachNode(t, c.Nodes, (*localcluster.Node).Kill, (*localcluster.Node).Start)
			stopCounters()
			waitUntilFilesAreEqual(ctx, t, c)
			stopAndAudit(ctx, t, c)
			requireNoLogMessage(t, c, incompatibilityMessages)
		})
	}
}

func TestUpgradedClusterRefusesOldNodes(t *testing.T) {
	t.Parallel()
	oldBinary := getPreviousBinary(t)
	c := startStorageClusterWithOptions(t, localcluster.Options{Binary: oldBinary})
	c.writeKeys(2 * storageSnapshotInterval)
	c.stopTarget()
	require.NoError(t, errors.Join(c.target.SaveDisk(), c.target.Start(), c.WaitUntilReady(c.ctx)))
	replaceBinaries(c.ctx, t, c.Cluster, binaryPath, c.Nodes...)
	c.waitForMetric("upgrade_finalize_pending")
	finalizeUpgrade(c.ctx, t, c.Cluster)
	require.Zero(t, c.getMetric("upgrade_finalize_pending"))
	require.Equal(t, int(ledger.MaxClusterVersion), int(c.getMetric("cluster_version")))
	c.writeKeys(baseWriteCount / 2)
	c.trimWALs(c.Nodes...)

	// With the new binary, the node then copies flush points of both cluster versions.
	requireRefusalUntilUpgraded := func(node *localcluster.Node) {
		node.SetBinary(oldBinary)
		require.NoError(t, node.Start())
		expected := fmt.Sprintf("node %d supports cluster version %d at most, and the cluster requires version %d", node.ID, previousClusterVersion, ledger.MaxClusterVersion)
		waitUntil(c.ctx, t, "the old node logs its refusal", func() bool { return strings.Contains(readNodeLog(t, node), expected) })
		require.False(t, getStatus(c.ctx, t, node).Ready)
		replaceBinaries(c.ctx, t, c.Cluster, binaryPath, node)
	}
	forEachNode(t, c.Nodes[2:], (*localcluster.Node).Kill, (*localcluster.Node).RestoreDisk)
	requireRefusalUntilUpgraded(c.target)
	added, err := c.AddMember(c.ctx, 0)
	require.NoError(t, err)
	requireRefusalUntilUpgraded(added)
	c.requireRecovery()
	requireNoLogMessage(t, c.Cluster, incompatibilityMessages)
	requireOldBinaryRefusesDirectory(c.ctx, t, added)
}

func TestUpgradeKeepsEvidenceValidInBothVerifiers(t *testing.T) {
	t.Parallel()
	oldBinary := getPreviousBinary(t)
	ctx, archive, oldBackup, backup := newContext(t), t.TempDir(), t.TempDir(), t.TempDir()
	c := startCluster(ctx, t, localcluster.Options{Binary: oldBinary, NodeCount: 1, ChunkSizeBytes: 2 << 10, SnapshotInterval: 10, Archive: config.ArchiveOptions{Location: archive}})
	pair, node := verifierPair{t: t, interpreter: findPython(t), trustPath: c.TrustPath}, c.Nodes[0]
	runClient := func(binary string, arguments ...string) []byte {
		var stderr bytes.Buffer
		command := exec.CommandContext(ctx, binary, append(arguments, "--endpoints", node.Endpoint)...)
		command.Stderr = &stderr
		output, err := command.Output()
		require.NoError(t, err, "%v: %s", arguments, &stderr)
		return output
	}
	const keyCount = 35
	writer := connectWithChosenID(t, node.GetClientOptions())
	writeKeys := func(prefix string) (id client.TransactionID) {
		for index := range keyCount {
			result, err := writer.Commit(ctx, client.Transaction{Writes: []client.Write{{Key: fmt.Sprint(prefix, index), Value: make([]byte, 200)}}})
			require.NoError(t, err)
			id = result.TransactionID
		}
		waitUntil(ctx, t, "the writes are signed", func() bool { return getStatus(ctx, t, node).CheckpointVersion >= id.Version })
		return id
	}
	oldID, kept := writeKeys("old/"), filepath.Join(t.TempDir(), "checkpoint.note")
	oldReceipt := runClient(oldBinary, "receipt", "get", oldID.String())
	runClient(oldBinary, "checkpoint", "--trust", c.TrustPath, "--save-checkpoint", kept)
	runClient(oldBinary, "backup", oldBackup)
	runClient(oldBinary, "backup", backup)

	replaceBinaries(ctx, t, c, binaryPath, node)
	// Until the finalize step, the jobs of the previous release work with a new server.
	runClient(oldBinary, "put", "cli", "value")
	runClient(oldBinary, "backup", backup)
	runClient(oldBinary, "checkpoint", "--trust", c.TrustPath, "--checkpoint", kept)
	runClient(oldBinary, "status")
	inventory := pair.writeFile([]byte("name,endpoints\nrotterdam," + node.Endpoint))
	require.Contains(t, runCommand(ctx, t, "fleet", "status", inventory, "--timeout", "1m"), "2, upgrade finalize pending")
	require.Regexp(t, `rotterdam +finalized`, runCommand(ctx, t, "fleet", "finalize", inventory, "--timeout", "1m"))
	newID := writeKeys("new/")
	writeKeys("newer/")
	before := readTree(t, backup)
	output, err := exec.CommandContext(ctx, oldBinary, listBackupArguments(c, backup)...).CombinedOutput()
	require.Error(t, err, "a backup job of the previous release")
	require.Contains(t, string(output), "upgrade the backup command", "a backup job of the previous release")
	require.Equal(t, before, readTree(t, backup), "the refused job changed its location")
	require.Contains(t, runFailingCommand(ctx, t, 1, listBackupArguments(c, backup)...), "--upgrade-location")
	require.Equal(t, before, readTree(t, backup), "the previous release needs the location unchanged")
	output, err = exec.CommandContext(ctx, oldBinary, listDryRunArguments(t, c, "restore", backup)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	runClient(binaryPath, "backup", backup, "--upgrade-location")
	runClient(binaryPath, "backup", backup)
	for _, receipt := range [][]byte{oldReceipt, runClient(binaryPath, "receipt", "get", oldID.String()), runClient(binaryPath, "receipt", "get", newID.String())} {
		runCommand(ctx, t, "receipt", "verify", pair.writeFile(receipt), "--trust", c.TrustPath)
		require.True(t, pair.runPython("receipt", pair.writeFile(receipt)).OK)
	}
	waitUntil(ctx, t, "records of both versions are archived", func() bool { return getStatus(ctx, t, node).Archive.ArchivedVersion > newID.Version+5 })
	require.NoError(t, c.Stop(ctx))
	require.True(t, pair.verifyLedger("upgraded ledger", node.GetLedgerDirectory(), "--checkpoint", kept).OK)
	runCommand(ctx, t, "audit", "verify", node.GetLedgerDirectory(), "--archive", archive, "--trust", c.TrustPath, "--checkpoint", kept)

	pair.checkInvalidUpgradeRecords(node.GetLedgerDirectory())

	for source, minKeyCount := range map[string]int{oldBackup: keyCount, archive: 2 * keyCount, backup: 3 * keyCount} {
		runCommand(ctx, t, "audit", "verify", "--archive", source, "--trust", c.TrustPath, "--allow-unsigned")
		restored, err := localcluster.StartCluster(ctx, localcluster.Options{
			Binary: binaryPath, Directory: t.TempDir(), NodeCount: 1, CreateCommand: []string{"restore", source, "--trust", c.TrustPath},
		})
		require.NoError(t, err)
		page, err := newClient(t, restored.GetEndpoints()...).Scan(ctx, client.ScanOptions{Limit: 1000})
		require.NoError(t, errors.Join(err, restored.Close()))
		require.GreaterOrEqual(t, len(page.Items), minKeyCount)
	}
}

// checkInvalidUpgradeRecords replaces or follows the ledger's upgrade record, where no signature covers the change.
func (p verifierPair) checkInvalidUpgradeRecords(directory string) {
	records := readAllRecords(p.t, directory)
	genesis, err := ledger.ParseGenesis(records[0].Payload)
	require.NoError(p.t, err)
	upgradeIndex := slices.IndexFunc(records, func(record ledger.Record) bool { return record.Kind == ledger.KindUpgrade })
	findTransaction := func(from int) int {
		return from + slices.IndexFunc(records[from:], func(record ledger.Record) bool { return record.Kind == ledger.KindTransaction })
	}
	isValid := func(index int, payload string) bool {
		last := ledger.Record{Kind: ledger.KindUpgrade, ID: records[index].ID, Time: records[index].Time, Payload: []byte(payload)}
		return p.verifyLedger(fmt.Sprintf("payload %q", payload), writeLedger(p.t, genesis, append(slices.Clip(records[:index]), last)), "--allow-unsigned").OK
	}
	validPayload := string(records[upgradeIndex].Payload)
	require.True(p.t, isValid(upgradeIndex, validPayload))
	for _, payload := range []string{"", "\x01\x00", "\x02\x00", "\x63\x00", "\x03", validPayload + "x"} {
		require.False(p.t, isValid(upgradeIndex, payload), "payload %q", payload)
	}
	require.False(p.t, isValid(findTransaction(upgradeIndex), validPayload))
	require.False(p.t, isValid(findTransaction(upgradeIndex+20), validPayload), "repeated in a later chunk")
}

func TestUpgradeBenchmarkGivesClientNoError(t *testing.T) {
	t.Parallel()
	oldBinary := getPreviousBinary(t)
	ctx := newContext(t)
	// A loaded machine needs a longer window for all steps.
	for seconds := 4; ; seconds *= 2 {
		var stderr bytes.Buffer
		command := exec.CommandContext(ctx, binaryPath, "bench", "--local", "--json", "--driver=client", "--fault=rolling-upgrade", "--old-binary", oldBinary,
			"--fault-interval=300ms", "--rate=300", "--terminals=50", "--keys=2000", "--warmup=0s", fmt.Sprintf("--duration=%ds", seconds), "--data-dir", t.TempDir())
		command.Stderr = &stderr
		output, err := command.Output()
		if strings.Contains(stderr.String(), "raise --duration") {
			continue
		}
		require.NoError(t, err, "%s", &stderr)
		var result bench.Result
		require.NoError(t, json.Unmarshal(output, &result))
		requireNoClientError(t, result)
		require.Equal(t, "finalize upgrade", result.Faults[5].Description)
		return
	}
}
