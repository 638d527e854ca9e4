package supervisor

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/server/volume"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/store"
)

// maxDiskDelay spaces the retries if writes fail although the file system
// reports free space, as under a quota or without free inodes.
const maxDiskDelay = 30 * time.Second

// releaseHeldLog cuts the WAL to its retention, which the replica may not have done before the disk was full.
func (s *Supervisor) releaseHeldLog() {
	options := s.GetReplicaOptions()
	var sizeBytes uint64
	for _, fileBytes := range volume.MeasureFiles([]string{s.Disk.GetPath(datadir.WALDirectoryName)}, nil) {
		sizeBytes += fileBytes
	}
	if sizeBytes <= uint64(options.WALRetentionBytes) {
		return
	}
	// The WAL replaces its manifest before it deletes a segment.
	if os.Remove(s.Disk.GetPath(datadir.RejoinReserveFileName)) == nil {
		defer s.allocateRejoinReserve()
	}
	if err := replica.ReleaseClosedLog(options); err != nil {
		s.Logger.Warn("cannot release the log for lagging peers", "error", err)
	}
}

// WaitForDiskSpace returns when the disk has enough free space, or ctx ends. It uses no peer and no log, so a standby calls it too.
func (s *Supervisor) WaitForDiskSpace(ctx context.Context, cause error) {
	s.Logger.Error("disk is full; not serving until space is free", "cause", cause)
	s.Replicas.SetUnavailableReason("disk is full: %v", cause)
	s.Health.Metrics.DiskFull.Set(1)
	defer s.Health.Metrics.DiskFull.Set(0)
	options := s.GetStoreOptions()
	// Opening the store removes the partial files of the failed write, which may
	// be what fills the disk. Any failure recurs when the replica opens.
	_ = store.RemoveInterruptedPasses(options)
	if committed, err := store.Open(options); err == nil {
		_ = committed.Close()
	}
	reclaimContext, stopReclaiming := context.WithCancel(ctx)
	var reclaimer sync.WaitGroup
	defer reclaimer.Wait()
	defer stopReclaiming()
	reclaimer.Go(func() {
		for retries := (timing.Backoff{}); s.Archive != nil && timing.SleepContext(reclaimContext, retries.GetNextDelay(maxDiskDelay)); {
			err := s.Archive.ReclaimSpace(reclaimContext)
			if err == nil {
				return
			}
			s.Logger.Warn("cannot prune while the disk is full", "error", err)
		}
	})
	for delay := max(s.diskBackoff.GetNextDelay(maxDiskDelay), repair.PollInterval); timing.SleepContext(ctx, delay); delay = repair.PollInterval {
		freeBytes, resumeBytes, err := s.Disk.GetSpace()
		if err != nil || freeBytes >= resumeBytes {
			s.Logger.Info("retrying after a full disk", "free_bytes", freeBytes)
			return
		}
		s.Replicas.SetUnavailableReason("disk is full: %s has %s free, and the node resumes at %s",
			options.DataDirectory, humanize.IBytes(freeBytes), humanize.IBytes(resumeBytes))
	}
}
