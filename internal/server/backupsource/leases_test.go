package backupsource

import (
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/volume"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/testkit/testconfig"
)

func newTestOptions(t *testing.T) Options {
	return Options{Config: testconfig.New(t), Logger: slog.New(slog.DiscardHandler), Disk: &volume.Disk{Path: t.TempDir(), FS: vfs.Default}}
}

// startTestLease retains one file, whose content is name.
func startTestLease(t *testing.T, s *Service, name string) (fileID, directory string) {
	plan := archive.NewBackupPlan(s.Config.Genesis, "2-"+name)
	plan.Snapshot.Files = []archive.SnapshotFile{{Name: "table"}}
	directory = filepath.Join(s.Disk.GetPath(datadir.BackupDirectoryName), plan.LeaseID)
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "table"), []byte(name), 0o600))
	s.startLease(plan, directory)
	return plan.GetFileID(0), directory
}

func TestBackupLeaseEndsOnlyWhenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewService(newTestOptions(t))
		fileID, directory := startTestLease(t, s, "content")
		for offset, expected := range map[int64]string{0: "cont", 4: "ent", 7: "", 8: ""} {
			time.Sleep(backupLeaseTimeout - time.Second)
			page, err := s.readLeasedFile(fileID, offset, 4)
			require.NoError(t, err)
			require.Equal(t, expected, string(page))
		}
		time.Sleep(backupLeaseTimeout + time.Second)
		_, err := s.readLeasedFile(fileID, 0, 4)
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.NoDirExists(t, directory)
	})
}

func TestLeastRecentlyUsedBackupLeaseIsEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := newTestOptions(t)
		s := NewService(options)
		activeID, activeDirectory := startTestLease(t, s, "active")
		_, idleDirectory := startTestLease(t, s, "idle")
		for index := range maxBackupLeases - 1 {
			require.DirExists(t, idleDirectory)
			_, err := s.readLeasedFile(activeID, 0, 1)
			require.NoError(t, err)
			startTestLease(t, s, fmt.Sprint(index))
			synctest.Wait()
		}
		require.NoDirExists(t, idleDirectory)
		require.DirExists(t, activeDirectory)

		NewService(options)
		require.NoDirExists(t, activeDirectory, "no lease outlives its process")
	})
}

func TestBackupCompletionsAreOrderedBySequenceAndStored(t *testing.T) {
	options := newTestOptions(t)
	s := NewService(options)
	require.Nil(t, s.GetStatus())
	expected := cluster.BackupStatus{Version: 20, CompletedAt: time.Unix(1000, 0).UTC()}
	future := cluster.BackupStatus{Version: 10, CompletedAt: time.Unix(9000, 0).UTC()}
	for _, offered := range []backupCompletion{
		{backupCompletionFormatVersion, 1, future}, {backupCompletionFormatVersion, 2, expected},
		{backupCompletionFormatVersion, 1, future}, {backupCompletionFormatVersion + 1, 3, future},
	} {
		require.NoError(t, s.mergeCompletion(&offered))
	}
	require.Equal(t, expected, s.mergeEncodedCompletion([]byte("{")).BackupStatus)
	require.Equal(t, &expected, NewService(options).GetStatus())

	require.NoError(t, os.Truncate(s.getCompletionPath(), 40))
	require.Nil(t, NewService(options).GetStatus())
}
