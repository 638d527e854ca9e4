//go:build process

package tests

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

func TestRestoreChecksOldSharedChunksOnlyIfAnotherSourceHasThem(t *testing.T) {
	t.Parallel()
	ctx, location, backupLocation := newContext(t), t.TempDir(), t.TempDir()
	options := localcluster.Options{NodeCount: 1, ChunkSizeBytes: 4 << 10, SnapshotInterval: 40, Archive: config.ArchiveOptions{Location: location, LocalRetention: "0", SnapshotEvery: "1s"}}
	parent := startCluster(ctx, t, options)
	writer := newClient(t, parent.GetEndpoints()...)
	var last ledger.Version
	for range 600 {
		result, err := writer.Put(ctx, "key", make([]byte, 3000))
		require.NoError(t, err)
		last = result.TransactionID.Version
	}
	waitUntil(ctx, t, "the archive has the writes and a recent snapshot", func() bool {
		status := getStatus(ctx, t, parent.Nodes[0]).Archive
		return status.RestorableVersion >= last && status.ArchivedVersion+10 > last && status.SnapshotVersion+100 > last
	})
	runCommand(ctx, t, listBackupArguments(parent, backupLocation)...)
	require.NoError(t, parent.Stop(ctx))
	listArguments := func(source string) []string {
		return listDryRunArguments(t, parent, "restore", source, "--archive", location, "--local-retention", "0", "--accept-unchecked-history")
	}
	listDefaultArguments := func() []string {
		return listDryRunArguments(t, parent, "restore", location, "--archive", location, "--local-retention", "0")
	}
	chunks := findPaths(t, location, "*", "ledger", "*.chunk")
	lost, _ := ledger.ParseChunkName(filepath.Base(chunks[20]))
	original, err := os.ReadFile(chunks[20])
	require.NoError(t, err)
	damageFile(t, damageInvert, chunks[20], "", 0.5)

	fromBackup := runJSONCommand[restore.Result](ctx, t, listArguments(backupLocation)...)
	require.Equal(t, lost.FirstVersion-1, fromBackup.Parent.SharedVersion, "the backup has the lost chunk")
	require.Zero(t, fromBackup.UncheckedVersion)

	require.Contains(t, runFailingCommand(ctx, t, 1, listDefaultArguments()...), "--accept-missing-history", "an old chunk is altered")
	fromArchive := runJSONCommand[restore.Result](ctx, t, listArguments(location)...)
	require.Greater(t, fromArchive.UncheckedVersion, lost.LastVersion)
	require.Greater(t, fromArchive.Parent.SharedVersion, fromArchive.UncheckedVersion)
	require.Contains(t, strings.Join(fromArchive.Warnings, " "), fmt.Sprintf("chunks through version %d are not", fromArchive.UncheckedVersion))
	accepted := runJSONCommand[restore.Result](ctx, t, append(listArguments(location), "--accept-missing-history")...)
	require.Equal(t, lost.LastVersion+1, accepted.Parent.FirstVersion, "the new ledger starts after the lost chunk")
	options.CreateCommand = []string{"restore", location, "--trust", parent.TrustPath, "--accept-unchecked-history"}
	child := startCluster(ctx, t, options)
	waitUntil(ctx, t, "the new node reports the lost chunk", func() bool { return getStatus(ctx, t, child.Nodes[0]).Archive.AlarmCount > 0 })
	require.NoError(t, child.Stop(ctx))

	removeFile(t, chunks[20])
	require.Contains(t, runFailingCommand(ctx, t, 1, listArguments(location)...), "--accept-missing-history", "an old chunk is missing")
	fromBackup = runJSONCommand[restore.Result](ctx, t, listArguments(backupLocation)...)
	require.Equal(t, lost.FirstVersion-1, fromBackup.Parent.SharedVersion, "the backup has the missing chunk")
	require.Zero(t, fromBackup.UncheckedVersion)
	require.NoError(t, os.WriteFile(chunks[20], original, 0o600))
	require.Zero(t, runJSONCommand[restore.Result](ctx, t, listDefaultArguments()...).UncheckedVersion, "the archive is intact")
	damageFile(t, damageInvert, chunks[len(chunks)-200], "", 0.5)
	require.Contains(t, runFailingCommand(ctx, t, 1, listArguments(location)...), "--accept-missing-history", "a recent chunk is altered")
	removeFile(t, chunks[len(chunks)-200])
	require.Contains(t, runFailingCommand(ctx, t, 1, listArguments(location)...), "--accept-missing-history", "a recent chunk is missing")
}
