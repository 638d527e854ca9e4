package supervisor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/copies"
	"hubbard.example/ledgerkv/internal/server/health"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/peerset"
	"hubbard.example/ledgerkv/internal/server/scrub"
	"hubbard.example/ledgerkv/internal/server/volume"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

// newUnstartedSupervisor returns that of a node without peers.
func newUnstartedSupervisor(dataDirectory string) *Supervisor {
	logger, nodeConfig := slog.New(slog.DiscardHandler), &config.Config{Genesis: &ledger.Genesis{}}
	s := New(Options{
		Config: nodeConfig, Logger: logger, Disk: &volume.Disk{Path: dataDirectory, FS: vfs.Default}, Peers: peerset.New(nodeConfig, nil, logger),
		Replicas: new(instance.Holder), Health: health.NewTracker(dataDirectory, logger), Scrubs: new(scrub.Progress),
	})
	s.probes = nil // A channel from outside a synctest bubble would keep its clock from advancing.
	s.Copies = &copies.Service{Config: nodeConfig, Disk: s.Disk}
	s.GetStoreOptions = func() store.Options {
		return store.Options{FS: s.Disk.FS, DataDirectory: dataDirectory, Genesis: s.Config.Genesis, Logger: logger}
	}
	s.GetReplicaOptions = func() replica.Options { return replica.Options{Store: s.GetStoreOptions(), Logger: logger} }
	return s
}

func (s *Supervisor) recordStoreDamage(cause error) {
	s.Health.RecordStoreDamage(s.classifyFault(cause))
}

func (s *Supervisor) loadDamageMarker() error {
	_, err := s.Health.LoadMarkers()
	return err
}

func TestFailedFsyncEndsTheProcessEvenWithARepairableCause(t *testing.T) {
	failedSync := fmt.Errorf("sync chunk: %w", syscall.EIO)
	for _, cause := range []error{nil, &consensus.BehindError{}, store.ErrDamaged, wal.ErrCorrupt} {
		err := newUnstartedSupervisor(t.TempDir()).handleFailure(t.Context(), errors.Join(cause, failedSync))
		require.ErrorIs(t, err, failedSync)
		require.ErrorContains(t, err, "check the disk before restarting")
	}
	require.ErrorIs(t, newUnstartedSupervisor(t.TempDir()).handleFailure(t.Context(), syscall.EROFS), syscall.EROFS)
	require.NoError(t, newUnstartedSupervisor(t.TempDir()).handleFailure(t.Context(), wal.ErrCorrupt))
}

func TestStoreDamageIsKnownAfterARestart(t *testing.T) {
	directory := t.TempDir()
	newUnstartedSupervisor(directory).recordStoreDamage(errors.New("digest differs"))
	restarted := newUnstartedSupervisor(directory)
	require.NoError(t, restarted.loadDamageMarker())
	require.ErrorContains(t, restarted.Health.CheckStore(), "digest differs")
}

func TestUnreadableMarkerStopsTheNode(t *testing.T) {
	for _, name := range []string{datadir.DivergedFileName, datadir.DamageFileName} {
		n := newUnstartedSupervisor(t.TempDir())
		require.NoError(t, os.Mkdir(n.Disk.GetPath(name), 0o700))
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, n.Run(ctx), syscall.EISDIR, name)
	}
}
