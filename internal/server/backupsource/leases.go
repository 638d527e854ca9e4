// Package backupsource serves the snapshot files, records and statements that a backup or a standby copies from a node.
package backupsource

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/blocking"
	"hubbard.example/ledgerkv/internal/base/bufferpool"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/peerset"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/server/successor"
	"hubbard.example/ledgerkv/internal/server/volume"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiver"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// A lease ends when it is idle for backupLeaseTimeout, or is the least recently used beyond maxBackupLeases.
	backupLeaseTimeout = 5 * time.Minute
	maxBackupLeases    = 4
	maxBackupReads     = 16
	flushPollInterval  = 20 * time.Millisecond
)

// Options configures NewService.
type Options struct {
	Config     *config.Config
	Logger     *slog.Logger
	Disk       *volume.Disk
	Peers      *peerset.Set
	Replicas   *instance.Holder
	Succession *successor.Tracker
	// CollectStatement is that of cosign.Service.
	CollectStatement func(ctx context.Context, index cluster.LogIndex, holderID ledger.NodeID) ([]byte, error)
}

// Service implements service.BackupBackend. Its leases outlive a replica, but not the process.
type Service struct {
	Options
	// stagings admits one staging of a snapshot at a time.
	stagings *blocking.Gate
	// fileReads outlives a replica, as the leases do.
	fileReads *blocking.Gate

	mutex  sync.Mutex
	leases []*backupLease // Least recently used first.

	// completionMutex is held while completion and its file are replaced.
	completionMutex sync.Mutex
	completion      atomic.Pointer[backupCompletion]
}

type backupLease struct {
	directory string
	// paths maps each file ID to its link.
	paths  map[string]string
	expiry *time.Timer
}

// NewService removes the leases of an earlier process. The data directory is locked.
func NewService(options Options) *Service {
	s := &Service{Options: options, stagings: blocking.NewGate(1), fileReads: blocking.NewGate(maxBackupReads)}
	s.removeLinks(s.Disk.GetPath(datadir.BackupDirectoryName))
	s.loadCompletion()
	return s
}

func (s *Service) removeLinks(directory string) {
	if err := s.Disk.FS.RemoveAll(directory); err != nil {
		s.Logger.Warn("the files of a backup were not removed", "error", err)
	}
}

// PlanBackup implements service.BackupBackend.
func (s *Service) PlanBackup(ctx context.Context, maxClusterVersion ledger.ClusterVersion, selection archive.SnapshotSelection) (*archive.BackupPlan, error) {
	current, err := s.Replicas.WaitUntilCurrent(ctx)
	if err != nil {
		return nil, err
	}
	committed := current.Replica.GetStore()
	plan := archive.NewBackupPlan(s.Config.Genesis, fmt.Sprintf("%d-%s", s.Config.NodeID, rand.Text()))
	plan.RequiredVersion = committed.GetPosition().LastTransaction
	if err := current.WaitForCheckpoint(ctx, plan.RequiredVersion); err != nil {
		return nil, err
	}
	signedVersion := current.GetStatus().Checkpoint.Version
	position := committed.GetPosition()
	plan.LastVersion, plan.Chain, plan.ClusterVersion = position.LastID.Version, position.Chain, position.ClusterVersion
	if plan.ClusterVersion > maxClusterVersion {
		// The caller would add records to its location that its own release cannot restore.
		return nil, fmt.Errorf("%w: the cluster version is %d, and the caller reads at most %d", service.ErrOutdatedBackupCommand, plan.ClusterVersion, maxClusterVersion)
	}
	staging := archiver.Staging{
		FS: s.Disk.FS, DataDirectory: s.Disk.Path, Genesis: plan.Genesis, NodeID: s.Config.NodeID,
		Directory: filepath.Join(s.Disk.Path, datadir.BackupDirectoryName, plan.LeaseID),
	}
	// The staging can outlast the request, so it uses none of its memory.
	selection = archive.SnapshotSelection(strings.Clone(string(selection)))
	stagingContext, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	hasLinks := false
	removeLinks := func() {
		if hasLinks {
			s.removeLinks(staging.Directory)
		}
	}
	if err := s.stagings.Run(ctx, func(*blocking.Call) error {
		hasLinks = true
		err := s.stagePlan(stagingContext, current, staging, plan, signedVersion, selection)
		if err != nil {
			removeLinks()
		}
		return err
	}, removeLinks); err != nil {
		return nil, instance.ConvertAbandonment(err, "the disk or the start of another backup")
	}
	s.startLease(plan, staging.Directory)
	return plan, nil
}

// stagePlan links the newest snapshot through signedVersion, and adds it and its chunk header to plan.
func (s *Service) stagePlan(ctx context.Context, current *instance.Instance, staging archiver.Staging, plan *archive.BackupPlan,
	signedVersion ledger.Version, selection archive.SnapshotSelection,
) (err error) {
	// No record has the outcomes that a restore inherited.
	acceptsFlushPoint := plan.Genesis.Parent != nil || selection == archive.SelectAny
	for isFlushPending := true; err == nil && isFlushPending; {
		err = current.ReadStore(func(committed *store.Store) (err error) {
			durableVersion, _, _ := committed.GetDurableRoot()
			plan.Snapshot, err = stageSnapshot(staging, committed, signedVersion, selection, acceptsFlushPoint)
			isFlushPending = plan.Snapshot.GetVersion() == 0 && durableVersion < plan.Genesis.GetLastSnapshotVersion(signedVersion)
			return err
		})
		if err == nil && isFlushPending && !timing.SleepContext(ctx, flushPollInterval) {
			err = fmt.Errorf("%w while the node writes its first snapshot", cluster.ErrTimeout)
		}
	}
	if err == nil {
		err = current.ReadChunks(func(chunks *chunkstore.Store) error {
			header, err := chunks.ReadChunkHeader(plan.Snapshot.GetVersion())
			plan.ChunkHeader = chunks.EncodeChunkHeader(&header)
			return err
		})
	}
	return err
}

// stageSnapshot returns the zero Snapshot if the node retains none through lastVersion.
func stageSnapshot(staging archiver.Staging, committed *store.Store, lastVersion ledger.Version, selection archive.SnapshotSelection, acceptsFlushPoint bool) (staged archive.Snapshot, err error) {
	if selection == archive.SelectOldest {
		staged, err = staging.StageOldestSnapshot(committed, lastVersion)
	}
	if err == nil && staged.GetVersion() == 0 {
		staged, err = staging.StageSnapshot(committed, lastVersion)
	}
	if err == nil && staged.GetVersion() == 0 && acceptsFlushPoint {
		staged, err = staging.StageFlushPoint(committed, lastVersion)
	}
	return staged, err
}

func (s *Service) startLease(plan *archive.BackupPlan, directory string) {
	lease := &backupLease{directory: directory, paths: map[string]string{}}
	for index, file := range plan.Snapshot.Files {
		lease.paths[plan.GetFileID(index)] = filepath.Join(directory, file.Name)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lease.expiry = time.AfterFunc(backupLeaseTimeout, func() { s.endLease(lease) })
	if s.leases = append(s.leases, lease); len(s.leases) > maxBackupLeases {
		s.leases[0].expiry.Reset(0)
		s.leases = slices.Delete(s.leases, 0, 1)
	}
}

// ListRetainers returns one retainer per lease, the least recently used first.
func (s *Service) ListRetainers() (retainers []volume.Retainer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, lease := range s.leases {
		retainers = append(retainers, volume.Retainer{Name: "a backup", Paths: []string{lease.directory}, Release: func() { s.endLease(lease) }})
	}
	return retainers
}

func (s *Service) endLease(lease *backupLease) {
	s.mutex.Lock()
	s.leases = slices.DeleteFunc(s.leases, func(other *backupLease) bool { return other == lease })
	s.mutex.Unlock()
	s.removeLinks(lease.directory)
}

// renewLease returns the path of a file, if a lease has it.
func (s *Service) renewLease(id string) (path string, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, lease := range s.leases {
		if path, isFound = lease.paths[id]; isFound {
			lease.expiry.Reset(backupLeaseTimeout)
			s.leases = append(slices.Delete(s.leases, index, index+1), lease)
			break
		}
	}
	return path, isFound
}

// ReadBackupFile implements service.BackupBackend.
func (s *Service) ReadBackupFile(ctx context.Context, id string, offset int64, maxBytes int) ([]byte, error) {
	var slot admission.Slot
	defer slot.Release()
	if holderID := getLeaseHolder(id); holderID != s.Config.NodeID {
		if err := slot.Acquire(ctx, admission.RemoteReaders, nil); err != nil {
			return nil, err
		}
		page, err := s.relayFile(ctx, holderID, id, offset)
		return page[:min(len(page), maxBytes)], err
	}
	if err := slot.Acquire(ctx, admission.Workers, nil); err != nil {
		return nil, err
	}
	id = strings.Clone(id)
	return instance.ReadDiskUntilDone(ctx, s.fileReads, func() ([]byte, error) { return s.readLeasedFile(id, offset, maxBytes) })
}

func (s *Service) readLeasedFile(id string, offset int64, maxBytes int) ([]byte, error) {
	path, isFound := s.renewLease(id)
	if !isFound {
		return nil, fs.ErrNotExist
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	page := bufferpool.AcquireBuffer(maxBytes)[:maxBytes]
	count, err := file.ReadAt(page, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return page[:count], cmp.Or(err, file.Close())
}

// ReadBackupFrames implements service.BackupBackend.
func (s *Service) ReadBackupFrames(ctx context.Context, first ledger.Version, maxBytes int) (frames []byte, err error) {
	current, err := s.Replicas.GetInstance()
	if err == nil {
		err = current.WaitForVersion(ctx, first)
	}
	if err != nil {
		return nil, err
	}
	return instance.QueryChunks(ctx, current, first, func(chunks *chunkstore.Store) ([]byte, error) { return chunks.ReadConfirmedFrames(first, maxBytes) })
}
