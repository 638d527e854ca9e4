package ledgerread

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/server/history"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/storage/datadir"
)

// NewScanner removes the temporary files of the previous one.
func (s *Service) NewScanner() *history.Scanner {
	directory := s.Disk.GetPath(datadir.ScanDirectoryName)
	if err := s.Disk.FS.RemoveAll(directory); err != nil {
		s.Logger.Warn("the temporary files of earlier scans remain", "error", err)
	}
	limits, shares := history.DefaultScanLimits, s.Admission.GetLimits()
	limits.SessionCount, limits.IndexMemoryBytes = shares.ScanCount, int64(shares.ScanIndexBytes)
	return history.NewScanner(history.ScannerOptions{Limits: limits, IsDiskLow: s.isDiskAlmostFull, CreateFile: func() (history.TemporaryFile, error) {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return nil, err
		}
		file, err := os.CreateTemp(directory, "")
		return temporaryFile{file, s.Disk.FS}, err
	}})
}

// isDiskAlmostFull turns true later than volume.Disk.IsLow, at which a scan loses its snapshot and needs the far smaller file of an index instead.
func (s *Service) isDiskAlmostFull() bool {
	freeBytes, resumeBytes, err := s.Disk.GetSpace()
	return err == nil && freeBytes < resumeBytes
}

// temporaryFile is removed through the node's file system, which paces the deletion.
type temporaryFile struct {
	*os.File
	fileSystem vfs.FS
}

func (f temporaryFile) Close() error {
	return errors.Join(f.File.Close(), f.fileSystem.Remove(f.Name()))
}

// ExpireScans ends the idle scans of current, until ctx ends.
func ExpireScans(ctx context.Context, current *instance.Instance) {
	for timing.SleepUntilTick(ctx, scanExpiryInterval) {
		current.Scanner.ExpireSessions(time.Now())
	}
}
