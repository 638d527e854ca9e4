package node

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/volume"
	"hubbard.example/ledgerkv/internal/storage/datadir"
)

// lowDiskFileSystem reports less free space than createRetainedFile uses, while isLow is set.
type lowDiskFileSystem struct {
	vfs.FS
	isLow atomic.Bool
}

func (f *lowDiskFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.isLow.Load() {
		return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 1000}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30}, nil
}

// startLog notices that a node listens, which it does only after it has created its services.
type startLog struct{ isListening atomic.Bool }

func (l *startLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("msg=listening")) {
		l.isListening.Store(true)
	}
	return len(line), nil
}

// startSingleNode returns a second maintainer of a ready node with sealed chunks. It runs no work of its own.
func startSingleNode(t *testing.T) (*maintainer, *lowDiskFileSystem) {
	directory := filepath.Join(t.TempDir(), "cluster")
	require.NoError(t, provision.WriteCluster(directory, provision.ClusterOptions{
		Name: "test", Insecure: true, ChunkSizeBytes: 64 << 10, Members: []config.Member{{ID: 1, PeerAddress: "127.0.0.1:1", ClientAddress: "127.0.0.1:2"}},
	}))
	nodeConfig, err := config.Load(filepath.Join(directory, "node-1", "config.toml"))
	require.NoError(t, err)
	log := new(startLog)
	options := Options{
		Config: nodeConfig, DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir(), Logger: slog.New(slog.NewTextHandler(log, nil)),
		PeerListenAddress: "127.0.0.1:0", ClientListenAddress: "127.0.0.1:0",
	}
	n, fileSystem, result := new(Node), &lowDiskFileSystem{FS: host.NewFileSystem()}, make(chan error, 1)
	go func() { result <- n.runOnFileSystem(t.Context(), options, fileSystem) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	require.Eventually(t, func() bool {
		if !log.isListening.Load() || !n.GetStatus().Ready {
			return false
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		request := transaction.Request{Writes: []transaction.Write{{Key: []byte("key"), Value: make([]byte, 40<<10)}}}
		n.replicas.SubmitRequests(ctx, []transaction.Request{request}, make([]transaction.Result, 1), false)
		return n.replicas.Load().Replica.GetChunks().CountSealedChunks() >= 2
	}, 2*time.Minute, 10*time.Millisecond)
	return newMaintainer(n, n.replicas.Load()), fileSystem
}

func (m *maintainer) createRetainedFile(t *testing.T, directoryName string) string {
	path := filepath.Join(m.disk.GetPath(directoryName), "retained")
	require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, make([]byte, 1<<20), 0o600)))
	return path
}

func TestLowDiskDeletesDamagedOriginalsOnlyAfterTheRepair(t *testing.T) {
	for _, state := range []string{"repaired", "not ready", "missing chunk"} {
		t.Run(state, func(t *testing.T) {
			m, fileSystem := startSingleNode(t)
			paths := []string{m.createRetainedFile(t, datadir.LedgerDirectoryName+datadir.DamagedSuffix), m.createRetainedFile(t, datadir.WALDirectoryName+datadir.DamagedSuffix)}
			require.False(t, m.releaseExcessRetainers(), "the disk has space")
			switch state {
			case "not ready":
				m.stopping.Store(true)
			case "missing chunk":
				require.NoError(t, os.Remove(filepath.Join(m.disk.GetPath(datadir.LedgerDirectoryName), m.current.Replica.GetChunks().ListSealedChunks()[0].String())))
			}
			fileSystem.isLow.Store(true)
			if state == "repaired" {
				// The node's own periodic check deletes them.
				require.Eventually(t, func() bool { return len(volume.MeasureFiles(paths, nil)) == 0 }, 30*time.Second, 10*time.Millisecond, "the originals stay")
			} else {
				m.releaseExcessRetainers()
				require.Len(t, volume.MeasureFiles(paths, nil), len(paths), "an original is deleted before the repair")
			}
		})
	}
}

func TestLowDiskCancelsTheScrubWhichFreesItsFilesAndStartsAgain(t *testing.T) {
	m, fileSystem := startSingleNode(t)
	var path string
	callCount := 0
	// Each pass over this small store calls the throttle once. The store's lock excludes the node's own scrub meanwhile.
	require.NoError(t, m.scrubber.VerifyDigest(t.Context(), func(int) error {
		if callCount++; callCount == 1 {
			path = m.createRetainedFile(t, datadir.ScrubbedStateDirectoryName)
			require.False(t, m.releaseExcessRetainers(), "the disk has space")
			fileSystem.isLow.Store(true)
			require.True(t, m.releaseExcessRetainers())
			fileSystem.isLow.Store(false)
		} else {
			require.NoFileExists(t, path)
		}
		return nil
	}), "the cancellation ends the scrub")
	require.Equal(t, 2, callCount, "the pass is not canceled and repeated")
	require.NoError(t, m.current.Replica.GetStore().GetDamage())
}
