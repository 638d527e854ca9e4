package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/store"
)

const (
	// A node resumes when a tenth of its disk is free, or maxResumeBytes. It
	// stops at none, so a few freed blocks do not make it restart repeatedly.
	resumeFractionDivisor = 10
	maxResumeBytes        = 1 << 30
	lowDiskFactor         = 2
	// maxDiskDelay spaces the retries if writes fail although the file system
	// reports free space, as under a quota or without free inodes.
	maxDiskDelay = 30 * time.Second
)

func (n *Node) getDiskSpace() (freeBytes, resumeBytes uint64, err error) {
	usage, err := n.fileSystem.GetDiskUsage(n.options.DataDirectory)
	return usage.AvailBytes, min(usage.TotalBytes/resumeFractionDivisor, maxResumeBytes), err
}

func (n *Node) preallocateFile(name string, sizeBytes int64) error {
	file, err := vfs.Default.OpenReadWrite(n.getDataPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, sizeBytes), file.Close())
}

// isDiskLow turns true before the disk is full, and stays true until a node has resumed.
func (n *Node) isDiskLow() bool {
	freeBytes, resumeBytes, err := n.getDiskSpace()
	return err == nil && freeBytes < lowDiskFactor*resumeBytes
}

// waitForDiskSpace returns when the disk has enough free space, or ctx ends.
func (s *supervisor) waitForDiskSpace(ctx context.Context, cause error) {
	s.logger.Error("disk is full; not serving until space is free", "cause", cause)
	s.setUnavailableReason("disk is full: %v", cause)
	s.repairs.metrics.diskFull.Set(1)
	defer s.repairs.metrics.diskFull.Set(0)
	options := s.getStoreOptions()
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
		for retries := (backoff{}); timing.SleepContext(reclaimContext, retries.getNextDelay(maxDiskDelay)); {
			err := s.archive.reclaimSpace(reclaimContext)
			if err == nil {
				return
			}
			s.logger.Warn("cannot prune while the disk is full", "error", err)
		}
	})
	for delay := max(s.diskBackoff.getNextDelay(maxDiskDelay), pollInterval); timing.SleepContext(ctx, delay); delay = pollInterval {
		freeBytes, resumeBytes, err := s.getDiskSpace()
		if err != nil || freeBytes >= resumeBytes {
			s.logger.Info("retrying after a full disk", "free_bytes", freeBytes)
			return
		}
		s.setUnavailableReason("disk is full: %s has %s free, and the node resumes at %s",
			options.DataDirectory, humanize.IBytes(freeBytes), humanize.IBytes(resumeBytes))
	}
}
