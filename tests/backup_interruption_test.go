//go:build process

package tests

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/backup"
	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// observedBucket calls afterChange after each creation and deletion, which is every state that an interruption can leave.
type observedBucket struct {
	objectstore.Bucket
	mutex       sync.Mutex
	afterChange func(name string)
}

func (b *observedBucket) applyChange(name string, change func() error) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	err := change()
	if err == nil {
		b.afterChange(name)
	}
	return err
}

func (b *observedBucket) CreateObject(ctx context.Context, name string, content io.Reader, digest objectstore.Digest) error {
	return b.applyChange(name, func() error { return b.Bucket.CreateObject(ctx, name, content, digest) })
}

func (b *observedBucket) DeleteObject(ctx context.Context, name string) error {
	return b.applyChange(name, func() error { return b.Bucket.DeleteObject(ctx, name) })
}

func openDirectoryBucket(t *testing.T, directory string) objectstore.Bucket {
	bucket, err := objectstore.Open(objectstore.Location{Directory: directory}, objectstore.Options{})
	require.NoError(t, err)
	return bucket
}

// backUpWithRestores runs a backup, and after each of its changes a restore, which must reach minVersion.
func backUpWithRestores(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, location string, skipsHistory bool, options restore.Options, minVersion ledger.Version) *backup.Result {
	var err error
	options.Genesis, err = config.LoadGenesis(cluster.GetConfigDirectory())
	require.NoError(t, err)
	options.Bucket, options.OutputDirectory, options.DryRun = openDirectoryBucket(t, location), filepath.Join(t.TempDir(), "cluster"), true
	var failures error
	result, err := backup.Run(ctx, backup.Options{
		Client: cluster.GetClientOptions(), BytesPerSecond: 1 << 30, OutageTimeout: time.Minute, SkipHistory: skipsHistory, UpgradeLocation: true,
		Report: func(message string) { t.Log(message) },
		Bucket: &observedBucket{Bucket: options.Bucket, afterChange: func(name string) {
			if failures != nil || strings.Contains(name, "/snapshot-files/") {
				return
			}
			if restored, err := restore.Run(ctx, options); err != nil {
				failures = fmt.Errorf("no restore after the change of %s: %w", name, err)
			} else if restored.Parent.TransactionID.Version < minVersion {
				failures = fmt.Errorf("after the change of %s, a restore ends at %s", name, restored.Parent.TransactionID)
			}
		}},
	})
	require.NoError(t, errors.Join(err, failures))
	return result
}

// writeDocuments commits values that each fill a chunk, without waiting for checkpoints between them.
func writeDocuments(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, count int) (last ledger.Version) {
	connection := connectToCluster(t, cluster.GetClientOptions())
	for index := range count {
		result, err := connection.Commit(ctx, client.Transaction{Writes: []client.Write{{Key: fmt.Sprint("document/", index), Value: make([]byte, 3000)}}})
		require.NoError(t, err)
		last = result.TransactionID.Version
	}
	return last
}

func replaceOnlyMember(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) {
	replaced := cluster.Nodes[0]
	added, err := cluster.AddMember(ctx, replaced.ID)
	require.NoError(t, err)
	require.NoError(t, added.Start())
	waitUntil(ctx, t, "the member is replaced", func() bool {
		status, err := added.GetStatus(ctx)
		return err == nil && len(status.Members) == 1 && status.LeaderID == added.ID
	})
	require.NoError(t, cluster.DiscardNode(replaced))
}

func TestEveryStepOfABackupWithoutHistoryLeavesTheEarlierOneRestorable(t *testing.T) {
	t.Parallel()
	const snapshotInterval = 60
	for name, testCase := range map[string]struct{ replacesVoter, passesSnapshot bool }{
		"new snapshot": {false, true}, "new voter": {true, false}, "new voter and snapshot": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, location := newContext(t), t.TempDir()
			cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, ChunkSizeBytes: 4 << 10, SnapshotInterval: snapshotInterval})
			writeThrough := func(version ledger.Version) {
				for writeDocuments(ctx, t, cluster, 1) < version {
					continue
				}
			}
			writeThrough(snapshotInterval + 1)
			first := runJSONCommand[backup.Result](ctx, t, listBackupArguments(cluster, location, "--skip-history")...)
			require.NotZero(t, first.SnapshotVersion)
			if testCase.replacesVoter {
				replaceOnlyMember(ctx, t, cluster)
			}
			if testCase.passesSnapshot {
				writeThrough(2*snapshotInterval + 4)
				waitUntil(ctx, t, "the snapshot is written", func() bool {
					return runJSONCommand[backup.Result](ctx, t, listBackupArguments(cluster, t.TempDir(), "--skip-history")...).SnapshotVersion > first.SnapshotVersion
				})
			}
			second := backUpWithRestores(ctx, t, cluster, location, true, restore.Options{}, first.SignedVersion)
			require.Zero(t, second.RepairCount)
		})
	}
}

func TestEveryStepOfABackupLeavesTheSnapshotOfTheFirstReleaseRestorable(t *testing.T) {
	t.Parallel()
	ctx, directory := newContext(t), loadScenario(t, "0.1.0-backup-without-history")
	location := filepath.Join(directory, "backup")
	cluster := startMigratedCluster(ctx, t, localcluster.Options{Directory: directory, NodeCount: 1})
	const last = 1104 // The version of last_transaction_id in answers.json.
	backUpWithRestores(ctx, t, cluster, location, true, restore.Options{Target: restore.Target{AcceptUnsignedState: true}}, last)
	runCommand(ctx, t, listDryRunArguments(t, cluster, "restore", location)...)
}
