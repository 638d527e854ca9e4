package volume

import (
	"context"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/datadir"
)

// Each long read of an earlier state keeps the tables that compactions replace meanwhile, which
// is up to one more copy of the store. Together they get the free space, and end before the disk is full.

const (
	retentionCheckInterval = time.Second
	// releaseDelay lets the released files close, so that the next check sees their space.
	releaseDelay        = 3 * time.Second
	lowDiskPollInterval = 100 * time.Millisecond
)

// Retainer keeps files that the node does not need in order to serve.
type Retainer struct {
	Name  string
	Paths []string
	// OpenBytes is the size of its files that have no name.
	OpenBytes uint64
	Release   func()
}

// scheduleRetentionChecks calls releaseExcess while the disk is low. The delay between two calls
// ends early if a quarter of the free space is used, because writes can fill the disk within it.
func scheduleRetentionChecks(ctx context.Context, getDiskSpace func() (freeBytes, resumeBytes uint64, err error), releaseExcess func() bool) {
	var nextCheckTime time.Time
	var minFreeBytes uint64
	for interval := retentionCheckInterval; timing.SleepUntilTick(ctx, interval); {
		freeBytes, resumeBytes, err := getDiskSpace()
		if err != nil || freeBytes >= lowDiskFactor*resumeBytes {
			interval = retentionCheckInterval
			continue
		}
		interval = lowDiskPollInterval
		if time.Now().Before(nextCheckTime) && freeBytes >= minFreeBytes {
			continue
		}
		delay := retentionCheckInterval
		if releaseExcess() {
			delay = releaseDelay
		}
		nextCheckTime, minFreeBytes = time.Now().Add(delay), freeBytes-freeBytes/4
	}
}

// LimitRetainers calls releaseExcess, which wraps ReleaseExcessRetainers, while the disk is low, until ctx ends.
func (d *Disk) LimitRetainers(ctx context.Context, releaseExcess func() bool) {
	scheduleRetentionChecks(ctx, d.GetSpace, releaseExcess)
}

// ReleaseExcessRetainers releases the first of listRetainers while the disk is low, and reports whether there were any.
func (d *Disk) ReleaseExcessRetainers(listRetainers func() []Retainer, logger *slog.Logger) bool {
	if !d.IsLow() {
		return false
	}
	retainers := listRetainers()
	sizes := measureRetainers(retainers, d.GetPath(datadir.StoreDirectoryName), d.GetPath(datadir.SnapshotsDirectoryName))
	freeBytes, resumeBytes, err := d.GetSpace()
	if err != nil {
		return false
	}
	count := countExcessRetainers(sizes, freeBytes, lowDiskFactor*resumeBytes)
	for index, excess := range retainers[:count] {
		if sizes[index].totalBytes > 0 {
			logger.Warn("freeing retained files before the disk is full", "retained_for", excess.Name, "bytes", sizes[index].totalBytes, "free_bytes", freeBytes)
			excess.Release()
		}
	}
	return count > 0
}

// retainedSize counts the files that are not part of the live directories.
type retainedSize struct {
	// freedBytes is the part of totalBytes that no later retainer shares.
	totalBytes, freedBytes uint64
}

func measureRetainers(retainers []Retainer, liveDirectories ...string) []retainedSize {
	var retainedPaths []string
	files := make([]map[uint64]uint64, len(retainers))
	for index, measured := range retainers {
		files[index], retainedPaths = MeasureFiles(measured.Paths, nil), append(retainedPaths, measured.Paths...)
	}
	var live map[uint64]uint64
	if slices.ContainsFunc(files, func(sizes map[uint64]uint64) bool { return len(sizes) > 0 }) {
		live = MeasureFiles(liveDirectories, retainedPaths)
	}
	sizes, later := make([]retainedSize, len(retainers)), map[uint64]uint64{}
	for index, measured := range slices.Backward(retainers) {
		sizes[index] = retainedSize{measured.OpenBytes, measured.OpenBytes}
		for inode, sizeBytes := range files[index] {
			if live[inode] == 0 {
				sizes[index].totalBytes += sizeBytes
				sizes[index].freedBytes += sizeBytes - min(later[inode], sizeBytes)
			}
		}
		maps.Copy(later, files[index])
	}
	return sizes
}

// MeasureFiles returns the size of each inode under roots. It skips what it cannot read.
func MeasureFiles(roots, skippedPaths []string) map[uint64]uint64 {
	sizes, isSkipped := map[uint64]uint64{}, map[string]bool{}
	for _, path := range skippedPaths {
		isSkipped[path] = true
	}
	for _, root := range roots {
		_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			var stat syscall.Stat_t
			switch {
			case err == nil && entry.IsDir() && isSkipped[path]:
				return fs.SkipDir
			case err == nil && !entry.IsDir() && !isSkipped[path] && syscall.Lstat(path, &stat) == nil:
				sizes[stat.Ino] = uint64(stat.Size)
			}
			return nil
		})
	}
	return sizes
}

// countExcessRetainers returns how many must end until lowBytes are free, or as much as the others retain.
// A disk that something else has filled therefore still permits a backup or a scrub that retains little.
func countExcessRetainers(sizes []retainedSize, freeBytes, lowBytes uint64) (count int) {
	var retainedBytes uint64
	for _, size := range sizes {
		retainedBytes += size.freedBytes
	}
	for ; freeBytes < min(lowBytes, retainedBytes); count++ {
		freeBytes, retainedBytes = freeBytes+sizes[count].freedBytes, retainedBytes-sizes[count].freedBytes
	}
	return count
}
